"""Checks the models with spin. TIDELINE_MODEL sets failover.pml's bounds, such as "TIMELINES=3 AIMS=0"."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import require_tool


def verify(folder, *macros, model="failover.pml"):
    shutil.copy(Path(__file__).with_name(model), folder)
    for command in (
        [require_tool("spin"), "-a", *(f"-D{macro}" for macro in macros), model],
        ["gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-DCOLLAPSE", "-o", "pan", "pan.c"],
        ["./pan", "-w24"],
    ):
        output = subprocess.run(command, cwd=folder, check=True, capture_output=True, text=True).stdout
    return output


def holds(output):
    return "errors: 0" in output and "Search not completed" not in output and "too small" not in output


@pytest.mark.parametrize("world", [[], ["TWIN"]])
def test_no_reachable_state_loses_a_saved_write(folder, world):
    output = verify(folder, *world, *os.environ.get("TIDELINE_MODEL", "TIMELINES=2").split())
    assert holds(output)


@pytest.mark.parametrize(
    "step",
    [
        "RECORDING_BEFORE_COUNTING",
        "WAITING_BEFORE_DROPPING",
        "COUNTING_BOTH_SETS",
        "DISTRUST",
        "READING_ETCD",
        "PROMISING_BY_FOLLOWING",
        "KEEPING_LOG",
    ],
)
def test_leaving_out_a_step_loses_one(folder, step):
    assert "assertion violated" in verify(folder, f"OMIT_{step}")


def test_counting_a_name_in_place_of_an_incarnation_loses_one(folder):
    assert "assertion violated" in verify(folder, "TWIN", "OMIT_RECORDING_INCARNATIONS")


@pytest.mark.parametrize("nodes", [2, 4])
def test_a_lost_disk_and_a_damaged_tail_lose_no_write_in_silence(folder, nodes):
    assert holds(verify(folder, f"NODES={nodes}", model="marks.pml"))


@pytest.mark.parametrize(
    "step",
    [
        "OWN_MARK",
        "STANDBYS_MARK",
        "COUNTING_BOTH_SETS",
        "OWN_MARK_BEFORE_A_SWAP",
        "STANDBYS_MARK_BEFORE_A_SWAP",
    ],
)
def test_leaving_out_a_mark_loses_one(folder, step):
    assert "assertion violated" in verify(folder, f"OMIT_{step}", model="marks.pml")


FOUR = "NODES=4 RESTARTS=0 CANDIDATES=2"
ALONE = "SYNC=2 RESTARTS=0 CANDIDATES=2 REMOVALS=1 ALONE"
ONE_GROWS = "NODES=2 MEMBERS=1 SYNC=0"
TWO_GROW = "NODES=3 MEMBERS=2 SYNC=2"
THREE_GROW = "NODES=4 MEMBERS=3 CANDIDATES=2 ONE_ADDRESS FORGETTING"


@pytest.mark.parametrize(
    "world",
    [
        "SYNC=2",
        "WITHOUT",
        "CANDIDATES=2 CLAIMS=2",
        FOUR,
        f"{FOUR} MEMBERS=3",
        f"{FOUR} REMOVALS=1 CHANGES=0",
        "SYNC=2 REMOVALS=1 CANDIDATES=2",
        ALONE,
        "SYNC=2 ONE_ADDRESS",
        f"{FOUR} MEMBERS=3 ONE_ADDRESS",
        f"{ALONE} MOST_RAN_ON",
        "SYNC=4 ZONE=4 WITHOUT MOST_RAN_ON",
        f"{ONE_GROWS} CLAIMS=2 WITHOUT MOST_RAN_ON",
        f"{TWO_GROW} REPLACE MOST_RAN_ON",
        f"{TWO_GROW} REPLACE MOST_RAN_ON ZONE=4",
        "WATCH",
        f"{FOUR} WATCH REMOVALS=1",
    ],
)
def test_no_write_is_lost_when_etcd_goes_back(folder, world):
    assert holds(verify(folder, *world.split(), model="rivals.pml"))


@pytest.mark.parametrize(
    "world",
    [
        f"{FOUR} WATCH REMOVALS=1 UNPROVEN_REMOVAL",
        "WATCH LATE_ANSWER",
        f"{FOUR} WATCH QUICK_RETURN",
        "OMIT_SUSPECTING_RESTARTS",
        "SYNC=2 REMOVALS=1 CANDIDATES=2 OMIT_SUSPECTING_RESTARTS_AFTER_A_REMOVAL",
        "OMIT_KEEPING_UNKNOWN_TIMELINES",
        "SYNC=2 OMIT_NOTICE_OF_SEATS",
        "SYNC=2 OMIT_FENCING_TWO",
        "CLAIMS=2 CHANGES=0 OMIT_HEEDING_UNRECORDED_WRITES",
        "CANDIDATES=2 CLAIMS=2 OMIT_UNCONFIRMING",
        "CANDIDATES=2 CONFIRMATIONS=1 OMIT_REREADING_THE_CLAIM",
        f"{FOUR} OMIT_HEEDING_NOTICES",
        f"{FOUR} OMIT_NOTICE_OF_ELECTIONS",
        f"{FOUR} OMIT_LOOKING_AGAIN",
        f"{ALONE} OMIT_LOOKING_FOR_A_LONE_RIVAL",
        f"{ALONE} MOST_RAN_ON OMIT_STOPPING_THE_REMOVED",
        f"{ALONE} OMIT_NOTICE_OF_A_PAIR",
        f"{ONE_GROWS} OMIT_TELLING_OF_A_NEWCOMER",
        f"{THREE_GROW} OMIT_TELLING_OF_A_NEWCOMER",
        f"{TWO_GROW} CANDIDATES=3 OMIT_OLD_WITNESS",
        f"{TWO_GROW} CANDIDATES=2 OMIT_SUSPECTING_THE_NEWCOMER",
    ],
)
def test_the_old_rule_loses_one_and_so_does_leaving_out_a_safeguard(folder, world):
    assert "assertion violated" in verify(folder, *world.split(), model="rivals.pml")
