"""What needs no running shard."""

import re
import socket
import subprocess

import pytest
from harness import PROGRAM, ROOT, tideline

from bench.tools import free_ports


def commands(*path):
    listed = tideline(*path, "--help").stdout.partition("Commands:\n")[2].partition("\n\n")[0]
    children = re.findall(r"^  ([a-z][a-z-]+) ", listed, re.MULTILINE)
    return [leaf for child in children for leaf in commands(*path, child)] or [path]


def test_every_command_has_an_example_and_is_in_the_manual():
    manual = "".join(page.read_text() for page in (ROOT / "docs").glob("*.md"))
    assert len(commands()) > 20
    for path in commands():
        assert f"Examples:\n  tideline {' '.join(path)}" in tideline(*path, "--help").stdout.replace(
            "source <(", ""
        )
        assert " ".join(path) in manual


def test_the_manual_lists_the_settings_as_the_program_does():
    assert tideline("settings").stdout in (ROOT / "docs/configuration.md").read_text()


def test_the_sample_configuration_has_only_known_settings():
    done = tideline("serve", "--config", ROOT / "packaging/node.toml.example", check=False)
    assert "secrets/peer_secret" in done.stderr  # It got as far as reading the secrets.


@pytest.mark.parametrize(
    "words, expected",
    [
        (["statsu"], "unexpected argument statsu"),
        (["status", "--dri", "x"], "see `tideline status --help`"),
        (["cluster", "up"], "--dir is required"),
        (["cluster", "up", "--dir", ""], "empty"),
        (["cluster", "up", "--dir", "x", "--standbys", "-1"], "not a whole number"),
        (["cluster", "up", "--dir", "x", "--to-time", "2027-01-01 10:00"], "no time zone"),
    ],
)
def test_a_wrong_command_line_is_explained(words, expected):
    done = tideline(*words, check=False)
    assert (done.returncode, done.stdout) == (2, "")
    assert expected in done.stderr


@pytest.mark.parametrize(
    "words, expected",
    [
        (["--set", "cache_sise=1GiB"], "did you mean cache_size?"),
        (["--set", "n9.zone=east"], "no node n9"),
        (["--standbys", "99"], "at most 15"),
        (["--port", "65500"], "--port must be"),
        (["--to-name", "x"], "needs --from-repo"),
    ],
)
def test_a_refused_shard_leaves_nothing_behind(new_shard, words, expected):
    shard = new_shard()
    assert expected in shard.refusal("cluster", "up", *words)
    assert not shard.dir.exists()


def test_a_port_in_use_is_named(new_shard):
    port = free_ports()
    with socket.create_server(("127.0.0.1", port + 31)):
        assert str(port + 31) in new_shard().refusal("cluster", "up", "--port", port)


def test_a_folder_without_a_shard_gets_the_next_step(new_shard):
    assert "tideline cluster up" in new_shard().refusal("status")


def test_completion_follows_subcommands():
    script = f'source <("{PROGRAM}" completion bash); COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1))'
    script += '; _tideline; echo "${COMPREPLY[@]}"'

    def complete(*words):
        return subprocess.check_output(["bash", "-c", script, "-", "tideline", *words], text=True).split()

    assert complete("sw") == ["switchover"]
    assert complete("node", "re") == ["remove", "replace"]
    assert complete("cluster", "up", "--dir", "x", "--from") == ["--from-repo"]
