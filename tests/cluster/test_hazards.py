"""docs/internals/hazards.md names only tests that exist."""

import re

from harness import ROOT


def test_each_hazard_is_excluded_or_names_tests_that_exist():
    sources = "".join(path.read_text() for kind in ("cpp", "py") for path in ROOT.glob(f"tests/*/*.{kind}"))
    tests = {".".join(name) for name in re.findall(r"^TEST\w*\((\w+),\s+(\w+)\)", sources, re.M)}
    tests |= set(re.findall(r"^def (test_\w+)", sources, re.M))
    rows = re.findall(r"^\| H\d+ \|.*\|(.*)\|(.*)\|$", (ROOT / "docs/internals/hazards.md").read_text(), re.M)
    assert len(rows) == 40
    for defence, named in rows:
        names = set(re.findall(r"`(.+?)`", named))
        assert names <= tests if names else defence.startswith(" Excluded")
