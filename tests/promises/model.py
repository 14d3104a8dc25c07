"""What each transaction does, and so what the database must hold after any of them.

A token names one attempt at a transaction, and decides all that it does. Each writer's commits form a chain,
whose length is in the table `heads`. So the heads that a snapshot shows decide all else that it may show.
"""

import hashlib
import random
from dataclasses import dataclass

WRITERS, POTS = 6, 4
CHORES = ("rebuild", "truncate", "delete", "grant", "revoke", "shadow", "unshadow")
DENIED, UNSHADOWED = "denied", -1


@dataclass
class Step:
    writer: int
    amount: int
    cells: list[int]
    sweep: range
    pot: int | None
    receipt_repeats: int
    chore: str | None
    scratch_rows: int


def step_of(token, cells_each):
    draw, writer = random.Random(token), token % WRITERS
    first = writer * cells_each
    start = first + draw.randrange(cells_each)
    swept = draw.randrange(2000) if draw.random() < 0.02 else 0
    return Step(
        writer=writer,
        amount=draw.randrange(1, 1000),
        cells=[first + int(cells_each * draw.random() ** 2) for _ in range(draw.choice([1, 2, 8, 24]))],
        sweep=range(start, min(start + swept, first + cells_each)),
        pot=draw.randrange(POTS) if draw.random() < 0.1 else None,
        receipt_repeats=draw.choice([1, 1, 30, 300, 3000]),
        chore=draw.choice(CHORES) if draw.random() < 0.06 else None,
        scratch_rows=draw.choice([0, 3, 3, 200, 200, 6000]),
    )


def md5(text):
    return hashlib.md5(str(text).encode()).hexdigest()


def weigh(totals, first):
    """Stands for a run of cells; an edit that lands in the wrong one changes it."""
    return sum(total * (cell % 1009 + 1) for cell, total in enumerate(totals, first))


class Model:
    """The database, as commits are applied to it."""

    def __init__(self, cells_each):
        self.cells_each = cells_each
        self.cells, self.pots = [0] * (WRITERS * cells_each), [0] * POTS
        self.scratch = [(0, 0)] * WRITERS
        self.receipts = [(0, 1)] * WRITERS

    def apply(self, token):
        step = step_of(token, self.cells_each)
        for cell in [*step.cells, *step.sweep]:
            self.cells[cell] += step.amount
        if step.pot is not None:
            self.pots[step.pot] += step.amount
        if step.chore in ("rebuild", "truncate", "delete"):
            self.scratch[step.writer] = (token, step.scratch_rows)
        self.receipts[step.writer] = (token, step.receipt_repeats)

    def answer(self, question, *about):
        if question == "cells":
            first, end = about
            return [end - first, weigh(self.cells[first:end], first), end - first]
        if question == "cell":
            return [self.cells[about[0]]]
        if question == "index":
            touched = [total for total in self.cells[::8] if total]
            return [len(touched), sum(touched)]
        if question == "pot":
            return [self.pots[about[0]]]
        if question == "receipt":
            token, repeats = self.receipts[about[0]]
            return [md5(md5(token) * repeats)]
        token, rows = self.scratch[about[0]]
        return [rows, rows * (rows + 1) // 2, rows * token, rows]


def labels(chain, cells_each):
    """What a guest gets from `SELECT v FROM label` in a writer's schema, after each commit of its chain."""
    value, granted, answers = UNSHADOWED, False, [UNSHADOWED]
    for token in chain:
        chore = step_of(token, cells_each).chore
        if chore == "shadow":
            value, granted = token, token // WRITERS % 2 == 0
        elif chore == "unshadow":
            value = UNSHADOWED
        elif chore in ("grant", "revoke"):
            granted = chore == "grant"
        answers.append(value if granted or value == UNSHADOWED else DENIED)
    return answers
