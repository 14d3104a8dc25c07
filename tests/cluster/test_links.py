"""Every link between the project's pages, and every page that other files name, exists."""

import re

from harness import ROOT

FOLDERS = ("docs", "journal", "src", "tests", "bench", "scripts", "packaging", "cmake", ".ci")
TEXT_SUFFIXES = {"", ".md", ".h", ".cpp", ".py", ".sh", ".yml", ".sql", ".cfg", ".service", ".example"}


def text_files():
    paths = [*ROOT.glob("*.md"), *(path for name in FOLDERS for path in (ROOT / name).rglob("*"))]
    return [path for path in paths if path.suffix in TEXT_SUFFIXES and path.is_file()]


def prose(page):
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text())


def anchors(page):
    """A heading's anchor is its text in lower case, without punctuation, and with hyphens for spaces."""
    headings = re.findall(r"(?m)^#+ (.*)", prose(page))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def leads_somewhere(link, page):
    name, _, anchor = link.partition("#")
    target = page.parent / name if name else page
    return target.exists() and (not anchor or anchor in anchors(target))


def broken_links(page):
    links = re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page)))
    return [link for link in links if "://" not in link and not leads_somewhere(link, page)]


def test_the_check_finds_a_missing_page_and_a_missing_anchor(folder):
    page = folder / "page.md"
    page.write_text("# The `log`, again\n[a](#the-log-again) [b](page.md#other) [c](gone.md) `[d](code)`\n")
    assert broken_links(page) == ["page.md#other", "gone.md"]


def test_every_link_leads_to_a_page_and_a_heading():
    pages = [path for path in text_files() if path.suffix == ".md"]
    assert len(pages) > 100
    assert [f"{page.relative_to(ROOT)}: {link}" for page in pages for link in broken_links(page)] == []


def test_messages_and_comments_name_only_pages_that_exist():
    # The journal tells of the past, so it may name a page that is gone, though it may not link to one.
    named = [
        (path, name)
        for path in text_files()
        if not path.is_relative_to(ROOT / "journal")
        for name in re.findall(r"\bdocs/[\w/-]+\.md(?:#[\w-]+)?", path.read_text(errors="replace"))
    ]
    assert len(named) > 30
    assert [f"{path}: {name}" for path, name in named if not leads_somewhere(name, ROOT / "README.md")] == []
