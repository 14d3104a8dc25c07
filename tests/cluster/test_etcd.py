"""The etcd of a shard on real machines: its own, as they come and go, and a shared one."""

import re
import shutil
import subprocess

import harness
from harness import Payments, eventually, tideline
from real_shard import Machines


def test_etcd_outlives_every_machine_that_it_began_on(machines):
    machines.sql(Payments.TABLE)
    with Payments(machines.conninfo()) as payments:
        machines.destroy("n3")
        machines.add("n3", "replace", "n3")  # A new machine at the old address.
        assert "member of etcd" in machines.run("node", "remove", "n2").stdout
        machines.destroy("n2")
        machines.add("n4", "add")
        eventually("old settings are noticed", lambda: "seen by n1, n3" in machines.run("status").stdout)
        for node in ("n1", "n3"):
            machines.restart_with_new_settings(node)
    machines.destroy("n1")
    machines.primary(other_than="n1")  # With only the two newcomers' etcd.
    machines.add("n5", "replace", "n1")
    for node in ("n3", "n4"):
        machines.restart_with_new_settings(node)
    payments.check(machines.conninfo())

    for node in ("n3", "n4", "n5"):
        machines.processes[node, "serve-etcd"].kill()
        machines.processes[node, "serve-etcd"].wait()
        shutil.rmtree(f"{machines.data(node)}.etcd")
    for node in ("n3", "n4"):
        machines.start(node, "serve-etcd")
    eventually("an empty etcd", lambda: "no record" in machines.run("status").stdout)
    machines.start("n5", "serve-etcd")
    machines.run("recover-etcd")
    machines.run("status", "--wait", "90s")
    machines.processes["n3", "serve-etcd"].kill()
    eventually("etcd takes writes without n3", lambda: machines.run("pause", check=False).returncode == 0)
    payments.check(machines.conninfo())


def test_a_working_node_hands_on_its_place_in_etcd_and_stays_until_its_successor_serves(spawn, machines):
    words = ["node", "replace", "n2", machines.place("n4"), "--node-set", f"data_dir={machines.data('n4')}"]
    command = spawn("replace", harness.PROGRAM, *words, *machines.flags)
    eventually("n4 has a place", lambda: "etcd_newcomer" in (machines.kit / "shard.toml").read_text())
    assert machines.node("n2")["state"] == "standby"
    machines.install("n4")
    machines.start("n4", "serve-etcd", "serve")
    assert command.wait(harness.PATIENCE_S) == 0
    machines.destroy("n2")
    machines.restart_with_new_settings("n3")
    machines.destroy("n1")
    machines.primary(other_than="n1")


def test_the_last_machine_left_goes_on_as_the_manual_says(machines):
    machines.sql(Payments.TABLE)
    machines.sql("INSERT INTO payments VALUES (1, 5)")
    machines.await_archive()
    machines.destroy("n1", "n2")
    port = machines.port("n3")
    for file in (machines.kit / "shard.toml", machines.home / "n3/etc/shard.toml"):
        text = re.sub(r"etcd_peers = .*", f'etcd_peers = ["n3=127.0.0.1:{port + 4}"]', file.read_text())
        file.write_text(
            re.sub(r"etcd_endpoints = .*", f'etcd_endpoints = ["https://127.0.0.1:{port + 3}"]', text)
        )
    for command in ("serve-etcd", "serve"):
        machines.processes["n3", command].kill()
        machines.processes["n3", command].wait()
    shutil.rmtree(f"{machines.data('n3')}.etcd")
    machines.start("n3", "serve-etcd", "serve")
    eventually("an empty etcd", lambda: "no record" in machines.run("status").stdout)
    machines.await_state("n3", "catching_up")
    machines.run("recover-etcd", "--without", "n1", "--without", "n2", "--accept-data-loss")
    assert machines.primary() == "n3"
    machines.add("n4", "add")
    assert machines.sql("SELECT * FROM payments", node="n4") == [(1, 5)]
    machines.run("backup", "create")
    machines.run("backup", "verify", "--work-dir", machines.home)


def test_a_shared_etcd_with_users_needs_a_certificate_without_a_common_name(folder, spawn, machines):
    secrets, url = machines.kit / "secrets", f"https://127.0.0.1:{machines.port('n1') + 3}"
    files = {"ca": secrets / "ca.crt", "cert": secrets / "tls.crt", "key": secrets / "tls.key"}
    etcdctl = ["etcdctl", f"--endpoints={url}", f"--cacert={files['ca']}", f"--cert={files['cert']}"]
    for words in (
        "user add root:unused",
        "user grant-role root root",
        "user add guest:dummy",
        "role add guest",
        "role grant-permission guest readwrite /tideline/shards/guest",
        "user grant-role guest guest",
        "auth enable",
    ):
        subprocess.run([*etcdctl, f"--key={files['key']}", *words.split()], check=True)
    (folder / "password").touch(0o600)
    (folder / "password").write_text("dummy")

    def join(home):
        settings = [f"etcd_{kind}_file={file}" for kind, file in files.items()]
        settings += ["etcd_user=guest", f"etcd_password_file={folder / 'password'}"]
        guest = Machines(folder / home, spawn, "guest", settings)
        tideline(*guest.init, "--repo", folder / "guest-repo", "--etcd", url)
        return guest, tideline("init", "--out", guest.kit, "--register", check=False)

    assert "common name" in join("first")[1].stderr
    files["cert"] = folder / "nameless.crt"
    signer = ["-CA", files["ca"], "-CAkey", secrets / "ca.key"]
    request = ["openssl", "req", "-x509", "-subj", "/O=guest", "-key", files["key"], "-out", files["cert"]]
    subprocess.run([*request, *signer], check=True)
    guest, registered = join("second")
    assert registered.returncode == 0, registered.stderr
    for node in ("n1", "n2", "n3"):
        guest.install(node)
        guest.start(node, "serve")
    guest.run("status", "--wait", "90s")
