"""Open bugs of slots and subscriptions."""

from harness import eventually, sql
from known_issues import known_issue, shows_the_bug
from postgres import running_postgres


@known_issue("a slot is forgotten with the log that an accepted loss gives up")
def test_a_slot_outlasts_the_loss_of_its_creation(steady_shard):
    shard = steady_shard
    shard.await_replay()
    shard.run("backup", "create")
    shard.sql("SELECT pg_create_logical_replication_slot('older', 'pgoutput')")
    shard.await_replay()
    shard.kill("n3")
    shard.await_sync_set("n2")
    (shard.dir / "repo").rename(shard.dir / "away")
    shard.sql("SELECT pg_create_logical_replication_slot('younger', 'pgoutput')")
    shard.kill("n2", "n1")
    (shard.dir / "away").rename(shard.dir / "repo")
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "catching_up")
    shard.run("failover", "--accept-data-loss")
    for name in ("n1", "n2"):
        shard.run("node", "remove", name, "--accept-one-copy")
    shard.primary()
    slots = shard.sql("SELECT slot_name FROM pg_replication_slots ORDER BY 1")
    with shows_the_bug():
        assert slots == [("older",), ("younger",)]


@known_issue("a deferred replica trigger stops a subscription at a TRUNCATE of the same commit")
def test_a_commit_inserts_and_truncates_under_a_deferred_trigger(lone_node, folder):
    with running_postgres(folder / "publisher", "-c wal_level=logical") as source:
        tables = "CREATE TABLE t (id int); CREATE TABLE marks (id int)"
        sql(source, f"{tables}; CREATE PUBLICATION feed FOR ALL TABLES")
        lone_node.sql(f"""{tables};
            CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
            CREATE CONSTRAINT TRIGGER pass AFTER INSERT ON t INITIALLY DEFERRED
                FOR EACH ROW EXECUTE FUNCTION pass();
            ALTER TABLE t ENABLE REPLICA TRIGGER pass""")
        lone_node.sql(f"CREATE SUBSCRIPTION s CONNECTION '{source}' PUBLICATION feed WITH (copy_data = off)")
        sql(source, "INSERT INTO t VALUES (1); TRUNCATE t; INSERT INTO marks VALUES (1)")
        question = "SELECT coalesce((SELECT 'applied' FROM marks), last_error) FROM pg_stat_subscription"
        outcome = eventually("it is applied or refused", lambda: lone_node.sql(question)[0][0])
    with shows_the_bug():
        assert outcome == "applied"
