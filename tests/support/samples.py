"""Small shards that earlier releases wrote, kept so that the tests need not build those programs.

A test gives the `sample` fixture a release and a recipe. The recipe runs only to make the test's archive in
tests/stored/samples, which is then committed:

    scripts/released.sh 0.5.0
    TIDELINE_MAKE_SAMPLES=1 /usr/bin/python3 -m pytest tests/cluster/test_x.py -k the_test

That makes only those that are missing. So delete a sample when you change its recipe.
"""

import base64
import contextlib
import http.client
import json
import os
import shutil
import ssl
import tomllib
import zlib

from harness import NO_HTTP_ANSWER, LocalShard, eventually, running_release
from stored_shards import STORED, made_up_secrets, pack, replace_folders, unpack, with_members

SAMPLES = STORED / "samples"
RECORD_KEY = base64.b64encode(b"/tideline/shards/main").decode()


def archive_of(test):
    """A parameter may hold any character, so its checksum stands for it."""
    name, _, parameters = test.partition("[")
    return SAMPLES / (name + (f"-{zlib.crc32(parameters.encode()):08x}" if parameters else "") + ".tar.xz")


def call_etcd(shard, method, **request):
    [endpoint] = tomllib.loads((shard.dir / "shard.toml").read_text())["etcd_endpoints"]
    secrets = shard.dir / "secrets"
    trust = ssl.create_default_context(cafile=secrets / "etcd-ca.crt")
    trust.load_cert_chain(secrets / "etcd.crt", secrets / "etcd.key")

    def answer():
        etcd = http.client.HTTPSConnection(endpoint.removeprefix("https://"), timeout=30, context=trust)
        with contextlib.closing(etcd), contextlib.suppress(*NO_HTTP_ANSWER):
            etcd.request("POST", f"/v3/{method}", json.dumps(request))
            response = etcd.getresponse()
            return response.status == 200 and json.load(response)
        return None

    return eventually("etcd answers", answer)


def stop_and_read_record(shard):
    shard.down()
    shard.run("cluster", "start", "etcd")
    [entry] = call_etcd(shard, "kv/range", key=RECORD_KEY)["kvs"]
    shard.down()
    return base64.b64decode(entry["value"])


class Sample:
    """`recipe` is SQL, or a function of the running shards, whose result is kept as JSON in `noted`."""

    def __init__(
        self, test, folder, new_shard, release, recipe, shards=("shard",), standbys=0, settings=(), key=False
    ):
        self.new_shard, self.standbys = new_shard, standbys
        self.settings = [*settings, *made_up_secrets(folder)[: 2 if key else 1]]
        archive = archive_of(test)
        if not archive.exists():
            assert os.environ.get("TIDELINE_MAKE_SAMPLES"), f"{archive} is missing; see {__file__}"
            with running_release(release):
                self.make(recipe, [LocalShard(folder / "making" / name) for name in shards], archive)
        self.dir = unpack(archive, folder / "sample")
        for file in self.dir.rglob("*"):
            os.utime(file)  # Whether the machine has booted since the sample was made must not matter.
        self.noted = json.loads((self.dir / "noted.json").read_text())

    def make(self, recipe, shards, archive):
        try:
            for shard in shards:
                shard.up(standbys=self.standbys, settings=self.settings)
            noted = shards[0].sql(recipe) if isinstance(recipe, str) else recipe(*shards)
            for shard in shards:
                (shard.dir / "record.json").write_bytes(stop_and_read_record(shard))
        finally:
            for shard in shards:
                shard.down()
        root = shards[0].dir.parent
        (root / "noted.json").write_text(json.dumps(noted))
        kept = [path for part in ("n?", "repo", "shard.id", "record.json") for path in root.glob(f"*/{part}")]
        pack(root, ["noted.json", *(str(path.relative_to(root)) for path in kept)], archive)

    def repo(self, name="shard"):
        """Until the shard is installed."""
        return self.dir / name / "repo"

    def install(self, name="shard"):
        """Gives the shard as its recipe left it, on other ports. Only its etcd runs."""
        shard, stored = self.new_shard(name), self.dir / name
        members = replace_folders(shard, stored, self.settings)
        shutil.copy(stored / "shard.id", shard.dir)
        record = with_members((stored / "record.json").read_text(), members)
        shard.run("cluster", "start", "etcd")
        call_etcd(shard, "kv/put", key=RECORD_KEY, value=base64.b64encode(record.encode()).decode())
        return shard

    def start(self, name="shard"):
        """The same, served by today's program."""
        shard = self.install(name)
        shard.run("cluster", "up")
        return shard
