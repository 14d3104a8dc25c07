"""A restore on demand makes no folder whose node is known to have no way into the repository."""

import json

import s3_stand_in
from harness import set_flags, tideline


def test_a_command_for_credentials_must_be_the_nodes_own(new_shard, lone_node, folder):
    (folder / "credentials").write_text(json.dumps({"AccessKeyId": "writer", "SecretAccessKey": "secret"}))
    with s3_stand_in.StandIn() as bucket:
        settings = [f"s3_endpoint=http://127.0.0.1:{bucket.server_port}"]
        settings += [f"s3_credentials_command=cat {folder / 'credentials'}"]
        old = new_shard("old").up("--repo", "s3://bucket/old", standbys=0, settings=settings)
        old.run("backup", "create")
        old.down()
        words = ("restore", "--repo", "s3://bucket/old", *set_flags(settings), "--on-demand", "--into")
        assert "remembers no s3_credentials_command" in lone_node.refusal(*words, folder / "refused")
        old.run(*words, folder / "own")
        tideline(*words, folder / "unknown")
