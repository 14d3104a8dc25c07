"""Settings that are changed at random within savepoints, handlers and SET clauses, beside PostgreSQL 18."""

import random

from messages import Wire, query

SHOWN = "concat(current_setting('my.a'), ' ', current_setting('my.b'))"


def assignment(rng):
    return f"SET {rng.choice(['', 'LOCAL'])} my.{rng.choice('ab')} = {rng.randrange(1000)}"


def body(rng, functions, depth=2):
    steps = [assignment(rng), f"seen := seen || {SHOWN}"]
    if functions:
        steps.append(f"seen := seen || f{rng.randrange(functions)}()")
    if depth:
        ending = rng.choice(["", "RAISE 'undo';"])
        steps.append(f"BEGIN {body(rng, functions, depth - 1)} {ending} EXCEPTION WHEN others THEN NULL; END")
    return "".join(f"{step};" for step in rng.choices(steps, k=3))


def statements(rng):
    yield "SET my.a = 0; SET my.b = 0"
    for number in range(6):
        clause = rng.choice(["", f"SET my.{rng.choice('ab')} = -{number + 1}"])
        yield f"""CREATE OR REPLACE FUNCTION f{number}() RETURNS text[] LANGUAGE plpgsql {clause}
            AS $$DECLARE seen text[]; BEGIN {body(rng, number)} RETURN seen; END$$"""
    for _ in range(5):
        yield "BEGIN"
        savepoints = 0
        for _ in range(15):
            choice = rng.random()
            if choice < 0.6:
                yield rng.choice([assignment(rng), f"SELECT f{rng.randrange(6)}()"])
            elif choice < 0.8 or savepoints == 0:
                yield f"SAVEPOINT s{savepoints}"
                savepoints += 1
            else:
                named, stays = rng.randrange(savepoints), rng.randrange(2)
                yield f"{'ROLLBACK TO' if stays else 'RELEASE'} s{named}"
                savepoints = named + stays
        yield rng.choice(["COMMIT", "COMMIT", "ROLLBACK"])


def test_nested_settings(lone_node, postgres):
    with Wire(lone_node.conninfo()) as ours, Wire(postgres) as theirs:
        for seed in range(20):
            story = []
            for text in statements(random.Random(seed)):
                story.append(text)
                request = query(f"{text}; SELECT {SHOWN}")
                assert ours.ask(request) == theirs.ask(request), "\n".join(story)
