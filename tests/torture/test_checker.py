"""The checker passes a sound record, and names each way of spoiling it."""

import copy
import random

import pytest

from . import ledger
from .model import ROLES, Model
from .record import by_type, lsn_text
from .verdict import judge

COMMITS = 60


class History:
    """One commit a second, each acknowledged half a second after it began, with reads in between."""

    def __init__(self):
        rng, self.model = random.Random(1), Model()
        self.commits, self.states, self.others = [], [copy.deepcopy(self.model)], []
        for second in range(COMMITS):
            write = ledger.random_transfer(rng, second % 4, second + 1)
            write |= {"payer": 100 + 2 * second, "payee": 101 + 2 * second} if second % 3 else {}
            write |= {"batch": 3, "side": {"action": "append", "rows": 2}} if second % 5 == 0 else {}
            self.commit(write, second)
        self.reads = [self.read("n2", seen, seen + 0.6) for seen in range(0, COMMITS, 7)]

    def commit(self, write, second):
        accounts = [write[role] for role in ROLES]
        write |= {f"{role}_version": self.model.versions[write[role]] + 1 for role in ROLES}
        write["seen"] = [[each, self.model.versions[each] + 1, self.model.latest[each]] for each in accounts]
        write |= {"type": "write", "began": second, "ended": second + 0.5, "outcome": "acknowledged"}
        write |= {"ticket": second + 1, "node": "n1"}
        self.model.apply(write)
        self.commits.append(write)
        self.states.append(copy.deepcopy(self.model))

    def read(self, node, seen, began, **facts):
        state = self.states[seen] if isinstance(seen, int) else seen
        questions = [("head", []), ("entry_totals", []), ("batch", [0]), ("side", [0]), ("recent", [1, 0])]
        answers = [[name, arguments, state.answer(name, arguments)] for name, arguments in questions]
        read = {"type": "read", "node": node, "began": began, "ended": began + 0.1, "primary": False}
        return read | {"answers": answers} | facts

    def without(self, seen, skipped):
        state = Model()
        for commit in self.commits[:skipped] + self.commits[skipped + 1 : seen]:
            state.apply(commit)
        return state

    def rules(self, lost=()):
        rows = [[each[c] for c in ledger.ENTRY_COLUMNS] for each in self.commits if each["id"] not in lost]
        entries = {"type": "entries", "ended": 1000, "rows": rows}
        verdict = judge(by_type([*self.commits, *self.reads, *self.others, entries]))
        return {rule for rule, _ in verdict.violations}

    def add(self, type, ended=5, **facts):
        self.others.append({"type": type, "began": ended - 0.01, "ended": ended, **facts})

    def status(self, ended, archived=1000, names=("n1", "n2"), primary="n1", **changes):
        sound = {"state": "standby", "pid": 1, "timeline": 1, "last_rejoin": None, "oldest_segment": None}
        sound |= {
            "flushed_lsn": lsn_text(1000),
            "log_start_lsn": "0/0",
            "refusing_writes": None,
            "reason": "",
        }
        nodes = {name: sound | {"name": name} | changes.get(name, {}) for name in names}
        facts = {"primary": primary, "timeline": 1, "archived_lsn": lsn_text(archived), "restorable": None}
        facts |= {"sync_set": ["n2"], "paused": False, "etcd_error": None}
        self.add("status", ended, nodes=nodes, **facts)


@pytest.fixture
def history():
    return History()


def test_a_sound_record_passes(history):
    history.reads.append(history.read("n1", 20, 19.7, primary=True))
    history.reads.append(history.read("restore", 20, 500, target_between=(19.6, 19.9), target_position=9))
    assert history.rules() == set()


def test_an_unknown_outcome_may_go_either_way(history):
    history.commits[-1]["outcome"] = "unknown"
    assert history.rules() == set()
    assert history.rules(lost=[history.commits[-1]["id"]]) == set()


def test_a_record_without_its_final_entries_fails(history):
    assert [rule for rule, _ in judge(by_type(history.commits)).violations] == ["unfinished"]


@pytest.mark.parametrize(
    ("outcome", "serials", "command", "rules"),
    [
        ("acknowledged", [7], "switchover", set()),
        ("acknowledged", [], "rollback", {"lost write"}),
        ("acknowledged", [8], "switchover", {"altered write"}),
        ("acknowledged", [7, 8], "switchover", {"paid twice"}),
        ("refused", [], "switchover", set()),
        ("refused", [7], "switchover", {"refused write appears"}),
        ("unknown", [7], "switchover", {"commit in doubt"}),
        ("unknown", [7], "rollback", set()),
        ("unknown", [7, 8], "rollback", {"paid twice"}),
    ],
)
def test_a_payment_without_a_key(history, outcome, serials, command, rules):
    history.add("command", 4, words=[command], code=0, errors="", interrupted=False, must=False)
    history.add("payment", payer=0, number=0, serial=7, outcome=outcome, logged_in=1)
    history.add("paid", 1000, rows=[[0, 0, serial] for serial in serials])
    assert history.rules() == rules


def test_lost_write(history):
    assert history.rules(lost=[history.commits[-1]["id"]]) == {"lost write"}


def test_duplicate_key_for_a_write_that_was_lost(history):
    history.commits[-1]["outcome"] = "unknown"
    history.add("duplicate", id=history.commits[-1]["id"])
    assert history.rules(lost=[history.commits[-1]["id"]]) == {"lost write"}


def test_refused_write_appears(history):
    history.commits[10]["outcome"] = "refused"
    assert history.rules() == {"refused write appears"}


def test_write_lost_beneath_a_later_one(history):
    history.commits[10]["outcome"] = "unknown"
    assert history.rules(lost=[history.commits[10]["id"]]) == {"broken chain"}


def test_lost_update(history):
    history.commits[-1]["client_version"] -= 1
    assert history.rules() == {"broken chain"}


def test_read_shows_a_discarded_write(history):
    history.commits[-1]["outcome"] = "unknown"
    history.reads.append(history.read("n3", COMMITS, 100))
    assert history.rules(lost=[history.commits[-1]["id"]]) == {"discarded write shown"}


def test_returning_shows_a_discarded_write(history):
    history.commits[20]["seen"][1][2] = 999_999
    assert history.rules() == {"discarded write shown"}


def test_sequence_value_given_twice(history):
    history.add("write", id=-1, ticket=3, outcome="refused", seen=[])
    assert history.rules() == {"sequence value reused"}


def test_two_replicas_show_concurrent_commits_in_opposite_orders(history):
    history.commits[11]["began"] = history.commits[10]["began"]
    history.reads.append(history.read("n3", history.without(12, 10), 30))
    assert history.rules() == set()
    history.reads.append(history.read("n4", 11, 30))
    assert history.rules() == {"commits out of order"}


def test_read_skips_a_commit_that_was_acknowledged_before_the_next_began(history):
    history.reads.append(history.read("n3", history.without(12, 10), 30))
    assert history.rules() == {"commits out of order"}


@pytest.mark.parametrize("answer", [1, 2, 3, 4])
def test_one_table_is_from_another_moment(history, answer):
    history.reads[3]["answers"][answer] = history.reads[-1]["answers"][answer]
    assert history.rules() == {"mixed state"}


def test_half_a_transfer(history):
    history.reads[3]["answers"][0][2][ledger.CLIENTS][2] += 1
    assert history.rules() == {"mixed state"}


def test_deposed_primary_answers(history):
    history.reads.append(history.read("n1", 20, 25, primary=True))
    assert history.rules() == {"stale read"}


def test_replica_goes_back(history):
    history.reads.append(history.read("n2", 3, 200))
    assert history.rules() == {"node went back"}


@pytest.mark.parametrize("held", [19, 21])
def test_restore_is_off_by_one_commit(history, held):
    history.reads.append(history.read("restore", held, 500, target_between=(19.6, 19.9)))
    assert history.rules() == {"wrong restore"}


def test_two_backups_restore_differently_to_one_position(history):
    for held in (19, 20):
        history.reads.append(history.read("restore", held, 500, target_between=(10, 30), target_position=9))
    assert history.rules() == {"wrong restore"}


def test_complete_backup_does_not_restore(history):
    history.add("command", words=["cluster", "up"], code=1, errors="", interrupted=False, must=True)
    assert history.rules() == {"command failed"}


def test_backup_reported_complete_is_not(history):
    history.add("backup", 5, id="b")
    history.add("backups", 6, listed=[{"id": "b", "state": "failed"}])
    assert history.rules() == {"backup not listed"}


def test_rewound_node_differs(history):
    history.add("comparison", same=False)
    assert history.rules() == {"pages differ"}


def test_node_answers_while_it_rewinds(history):
    for moment in (7.5, 7.9):
        history.status(moment, n2={"state": "rewinding"})
    assert history.rules() == {"served too early"}


def test_node_may_answer_between_two_rewinds(history):
    history.status(7.5, n2={"state": "rewinding"})
    history.status(7.9, n2={"state": "rewinding", "last_rejoin": {"method": "rewind", "bytes_copied": 1}})
    assert history.rules() == set()


def test_resync_is_excused_only_by_damage_in_the_same_episode(history):
    history.status(7, n2={"last_rejoin": {"method": "resync"}})
    assert history.rules() == {"needless resync"}
    history.add("fault", 5, fault="empty disk", nodes=["n2"], damage=True)
    assert history.rules() == set()
    history.add("episode", 6)
    assert history.rules() == {"needless resync"}


@pytest.mark.parametrize(
    "archived, replica, rules",
    [
        (1000, {}, set()),
        (400, {}, {"log deleted"}),
        (1000, {"flushed_lsn": lsn_text(400)}, {"log deleted"}),
    ],
)
def test_log_is_deleted_while_needed(history, archived, replica, rules):
    for moment, start in enumerate([0, 500, 500]):
        history.status(100 + moment, archived, n1={"log_start_lsn": lsn_text(start)}, n2=replica)
    assert history.rules() == rules


def test_log_is_deleted_while_a_replica_is_down(history):
    down = {"state": "down", "pid": None, "flushed_lsn": None}
    for moment, (start, end) in enumerate([(0, 300)] * 4 + [(500, 900)] * 2):
        primary = {"log_start_lsn": lsn_text(start), "flushed_lsn": lsn_text(end)}
        history.status(100 + moment, n1=primary, n2=down if moment > 1 else {"flushed_lsn": "0/1"})
    assert history.rules() == {"log deleted"}


def test_a_replicas_need_outlasts_a_change_of_members(history):
    down = {"state": "down", "pid": None, "flushed_lsn": None}
    for moment, start in enumerate([0] * 9 + [500] * 2):
        primary = {"log_start_lsn": lsn_text(start), "flushed_lsn": lsn_text(300 if moment < 4 else 900)}
        names = ("n1", "n2") if moment < 5 else ("n1", "n2", "n3")
        history.status(
            100 + moment, names=names, n1=primary, n2=down if moment > 1 else {"flushed_lsn": "0/1"}
        )
    assert history.rules() == {"log deleted"}


@pytest.mark.parametrize(
    "sound, ailing, rebuilt, due",
    [
        ({"n1": 1, "n3": 2}, {}, ["n3"], True),  # The primary, and an empty node.
        ({"n2": 1, "n3": 2}, {}, [], True),  # The synchronous standby, and another.
        ({"n1": 2, "n2": 2}, {}, [], True),  # Both, restarted.
        ({"n3": 1, "n4": 1}, {"n2": 1}, [], True),  # The synchronous standby is stalled, but answers.
        ({"n1": 1}, {"n2": 1}, [], False),  # No second node to save writes with.
        ({"n2": 2, "n3": 1}, {}, [], False),  # The standby has restarted, and the primary is away.
        ({"n3": 1, "n4": 1}, {}, [], False),
    ],
)
def test_writes_must_go_on_exactly_when_the_shard_has_what_it_needs(history, sound, ailing, rebuilt, due):
    history.status(100, names=("n1", "n2", "n3", "n4"))
    history.add("calm", 200, began=101, sound=sound, ailing=ailing, rebuilt=rebuilt)
    assert history.rules() == ({"no progress"} if due else set())
    history.commit(ledger.random_transfer(random.Random(1), 0, COMMITS + 1), 150)
    assert history.rules() == set()


def test_a_write_that_ends_only_after_the_calm_is_no_progress(history):
    history.status(100)
    history.add("calm", 200, began=101, sound={"n1": 1, "n2": 1}, ailing={}, rebuilt=[])
    history.commit(ledger.random_transfer(random.Random(1), 0, COMMITS + 1), 199.9)
    assert history.rules() == {"no progress"}


@pytest.mark.parametrize(
    "members, repository_away, refusing, excused",
    [
        (3, False, (102, 199), True),
        (2, True, (102, 199), True),
        (2, False, (102, 199), False),  # The log is kept for nobody.
        (3, True, (102,), False),
        (3, True, (199,), False),
    ],
)
def test_only_log_that_stays_full_for_the_absent_excuses_a_calm_without_writes(
    history, members, repository_away, refusing, excused
):
    for moment in (100, 102, 199):
        primary = {"refusing_writes": "log_limit"} if moment in refusing else {}
        history.status(moment, names=("n1", "n2", "n3")[:members], n1=primary)
    calm = {"sound": {"n1": 1, "n2": 1}, "ailing": {}, "rebuilt": [], "repository_away": repository_away}
    history.add("calm", 200, began=101, **calm)
    assert history.rules() == (set() if excused else {"no progress"})


@pytest.mark.parametrize("node, rules", [("n1", set()), ("n2", {"unexpected error"})])
def test_an_io_error_is_excused_only_on_the_node_whose_disk_failed(history, node, rules):
    history.add("ports", 0, of={"n1": 5432, "n2": 5433})
    history.add("fault", 1, fault="failed sync", nodes=[node])
    history.add("migration", 2, node=5432, sqlstate="58030", error="Input/output error")
    assert history.rules() == rules


def test_a_backup_may_fail_only_while_a_fault_lasts(history):
    for moment in (100, 103):
        history.status(moment, n1={"state": "primary"})
    history.add("command", 102, words=["backup", "create"], code=1, errors="", interrupted=False, must=False)
    assert history.rules() == {"backup failed"}
    history.add("fault", 90, fault="repository fails", nodes=["n1"])
    assert history.rules() == set()
    history.add("recovery", 95)
    assert history.rules() == {"backup failed"}


@pytest.mark.parametrize("after, rules", [("n1", set()), ("n2", set()), ("n3", {"wrong successor"})])
def test_switchover_elects_the_named_node_or_none(history, after, rules):
    history.add("switchover", before="n1", to="n2", after=after)
    assert history.rules() == rules


def test_crash_error_and_hang(history):
    history.add("messages", node="n1", text="", unasked=True, may_stop=False)
    history.add("stuck", why="no primary")
    history.reads[0] |= {"sqlstate": "XX001", "error": "a page is damaged"}
    assert history.rules() == {"crash", "stuck", "unexpected error"}
