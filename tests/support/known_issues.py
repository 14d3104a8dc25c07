"""Marks the test of a bug that is still open. docs/known-issues.md, or its feature's page, describes each."""

import contextlib

import pytest


class BugShown(Exception):
    pass


def known_issue(reason):
    """Expects a failure inside `shows_the_bug()` and nowhere else. Not strict, since a race may not show."""
    return pytest.mark.xfail(reason=reason, raises=BugShown)


@contextlib.contextmanager
def shows_the_bug():
    """Encloses the assertions that the bug breaks, so that a broken set-up does not pass for it."""
    try:
        yield
    except AssertionError as error:
        raise BugShown(str(error)) from error
