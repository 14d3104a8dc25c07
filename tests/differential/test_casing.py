"""Every character's cases and classes, and the rule of a shard that an older release made."""

from harness import sql

CLASSES = ["alnum", "alpha", "blank", "cntrl", "digit", "graph", "lower", "print", "punct", "space", "upper"]


def test_every_character_is_as_in_postgresql(lone_node, postgres):
    # PostgreSQL 18 has Unicode 16. That added characters, gave two old ones a capital among those, and made
    # some marks alphabetic.
    changed = {0x19B, 0x264, *range(0x363, 0x370), *range(0x1DD3, 0x1DE7)}
    classes = ", ".join(f"c ~ '[[:{name}:]]'" for name in CLASSES)
    cases = "lower(c), upper(c), initcap(c || c), c ~* '[À-ԯ]'"
    query = f"SELECT {classes}, {cases} FROM unnest(%s::text[]) c"
    ranges = [(1, 0x3400), (0xA640, 0xAC00), (0xFB00, 0x10600), (0x1E900, 0x1E960), (0x1F100, 0x1F200)]
    characters = [chr(n) for first, last in ranges for n in range(first, last) if n not in changed]
    answers = (sql(conninfo, query, [characters]) for conninfo in (lone_node.conninfo(), postgres))
    compared = 0
    for character, ours, theirs in zip(characters, *answers, strict=True):
        if any(ours[: len(CLASSES)]):  # Else it is not assigned yet.
            compared += 1
            assert ours == theirs, hex(ord(character))
    assert compared > 15_000


def test_an_old_shard_and_its_restore_keep_their_rule(sample, new_shard):
    payees = """CREATE TABLE payees (name text); CREATE UNIQUE INDEX ON payees (lower(name));
        INSERT INTO payees VALUES ('MÜLLER'), ('Müller')"""
    shard = sample("0.4.0", payees).start()
    shard.run("backup", "create")
    copy = new_shard("copy").up("--from-repo", shard.dir / "repo", standbys=0)
    for each in (shard, copy):
        assert each.sql("SELECT name FROM payees WHERE lower(name) = lower('mÜLLER')") == [("MÜLLER",)]
        assert each.sql(r"SELECT 'É' ILIKE 'é', 'é' ~ '\w', 'É' ~* 'é'") == [(False, False, False)]
        assert each.sql("SELECT datlocprovider, datlocale FROM pg_database") == [("c", None)]
