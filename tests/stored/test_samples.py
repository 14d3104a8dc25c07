import re

from harness import ROOT
from samples import SAMPLES

SOURCES = {file: file.read_text() for file in ROOT.glob("tests/**/test_*.py")}


def test_every_sample_belongs_to_a_test():
    tests = {name for source in SOURCES.values() for name in re.findall(r"^def (test_\w+)", source, re.M)}
    owners = {re.match(r"\w+", archive.name)[0] for archive in SAMPLES.iterdir()}
    assert owners and owners <= tests, owners - tests


def test_no_test_runs_a_release_that_is_no_longer_built():
    """It would pass on a machine that once built that program, and nowhere else."""
    older = re.compile(r'(running_release|released_program)\("0\.[1-5]\.')
    assert [file.name for file, source in SOURCES.items() if older.search(source)] == []
