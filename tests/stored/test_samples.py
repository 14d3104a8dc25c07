import re

from harness import ROOT
from samples import SAMPLES


def test_every_sample_belongs_to_a_test():
    sources = [file.read_text() for file in ROOT.glob("tests/**/test_*.py")]
    tests = {name for source in sources for name in re.findall(r"^def (test_\w+)", source, re.MULTILINE)}
    owners = {re.match(r"\w+", archive.name)[0] for archive in SAMPLES.iterdir()}
    assert owners and owners <= tests, owners - tests
