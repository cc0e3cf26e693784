"""The guards of promise 6, against a mock guest that breaks the rules inside a lab of the test's own."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import BUILD, PYTHON, TEST_BIN, wait_until

PARTS = BUILD / "lib" / "nearwire"
ROGUE = TEST_BIN / "rogue"
EAGER = {"NEARWIRE_EAGER": "1"}
BUDGET = 16 << 20

# Connects, prints its end of the connection, and stays.
CLIENT = """
import socket, sys, time
SO_COOKIE = 57
s = socket.create_connection((sys.argv[1], 7100))
cookie = int.from_bytes(s.getsockopt(socket.SOL_SOCKET, SO_COOKIE, 8), "little")
print("%s:%d" % s.getsockname(), cookie, flush=True)
time.sleep(600)
"""


@pytest.fixture
def lab(make_lab):
    """vm0 to vm3 on host0, vm4 to vm7 on host1."""
    return make_lab(2, 4, up_args=["--budget", BUDGET])


def start_stream(lab, folder, vm, *options, **launch):
    listen = ["--listen", f"{lab.addr(vm)}:7100", "--record", folder / f"{vm}.ends"]
    return lab.serve(vm, 7100, PARTS / "chaos-stream", *listen, *options, **launch)


def host_status(lab):
    return json.loads(lab.cli("status", "--json").stdout)["hosts"][0]


def tcp_sockets_of(process):
    count = 0
    for link in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(OSError):  # no socket, or closed meanwhile
            count += os.getxattr(link, "system.sockprotoname") == b"TCP\0"
    return count


class TestOffers:
    """vm0 has offered its end of a connection from vm1. That end is plain, so the offer waits."""

    @pytest.fixture(autouse=True)
    def waiting_offer(self, lab, folder):
        self.rogue = shutil.copy(ROGUE, folder)
        self.server = f"{lab.addr('vm0')}:7100"
        start_stream(lab, folder, "vm0", env=EAGER)
        client = lab.start("vm1", PYTHON, "-c", CLIENT, lab.addr("vm0"), plain=True)
        client.wait_for_output("\n")
        self.client, self.cookie = client.output().split()

    def offer(self, lab, vm, *claim, user=None):
        return lab.run(vm, self.rogue, "offer", self.server, *claim, plain=True, user=user).stdout.strip()

    def test_an_honest_offer_gets_a_channel_that_cannot_be_resized(self, lab):
        assert self.offer(lab, "vm2", user="nobody") == "granted"

    @pytest.mark.parametrize("vm, user", [("vm2", None), ("vm1", "nobody"), ("vm0", "nobody"), ("vm4", None)])
    def test_nobody_else_gets_the_other_end(self, lab, vm, user):
        for cookie in (self.cookie, "0"):  # the victim's, and that of a socket of its own
            assert self.offer(lab, vm, self.client, self.server, cookie, user=user) in (
                "refused",
                "unanswered",
            )

    def test_a_vm_that_has_taken_both_addresses_does_not_get_it(self, lab, folder):
        address, port = self.client.split(":")
        for taken in (address, lab.addr("vm0")):
            lab.run("vm2", "ip", "address", "add", f"{taken}/32", "dev", "lo", plain=True)
        lab.serve("vm2", 7100, "socat", "TCP-LISTEN:7100", "/dev/null,ignoreeof", plain=True)
        lab.run(
            "vm2",
            "ip",
            "route",
            "replace",
            "local",
            lab.addr("vm0"),
            "dev",
            "lo",
            "src",
            address,
            "table",
            "local",
            plain=True,
        )
        lab.run("vm2", "sysctl", f"net.ipv4.ip_local_port_range={port} {port}", plain=True)
        assert self.offer(lab, "vm2") == "refused"


def test_another_user_can_open_neither_a_channel_nor_the_control_socket(lab, folder):
    server = start_stream(lab, folder, "vm0")
    start_stream(lab, folder, "vm1", "--peer", f"{lab.addr('vm0')}:7100")
    lab.wait_for_ring_traffic()
    holders = [Path(f"/proc/{pid}") for pid in (server.pid, host_status(lab)["worker_pid"])]

    def paths_of_channels():
        links = [link for each in holders for kind in ("fd", "map_files") for link in (each / kind).iterdir()]
        found = [link for link in links if "nearwire-channel" in str(link.resolve())]
        return len(found) >= 2 and found

    # A mapping's name changes as it grows.
    channels = wait_until(paths_of_channels, "the server and the agent to hold a channel")
    for path in (*channels, holders[0] / "mem"):
        attempt = lab.run("vm0", "head", "-c1", path, plain=True, user="nobody", check=False)
        assert "Permission denied" in attempt.stderr or "not permitted" in attempt.stderr
    control = f"UNIX-CONNECT:/run/nearwire/labs/{lab.name}/hosts/host0/control.sock"
    attempt = lab.run("vm0", "socat", "-", control, plain=True, user="nobody", check=False)
    assert "Permission denied" in attempt.stderr


@pytest.mark.parametrize(
    "mode, style, proof",
    [
        ("scribble", "blocking", "scribbled on 50\n"),
        ("scribble", "poll", "scribbled on 50\n"),
        ("scribble", "edge", "scribbled on 50\n"),
        ("claim", "blocking", "scribbled on 20\n"),
        ("claim", "edge", "scribbled on 20\n"),
        ("flood", "epoll", "sent "),
        ("hoard", "epoll", "refused 20 "),
    ],
)
def test_a_rogue_harms_only_its_own_connections(lab, folder, mode, style, proof):
    """vm2 misbehaves towards vm0's server and their agent. Then vm1 begins to use the same server."""
    server = start_stream(lab, folder, "vm0", "--style", style, env=EAGER)
    rogue = lab.start("vm2", ROGUE, mode, f"{lab.addr('vm0')}:7100", plain=True)
    rogue.wait_for_output(proof, timeout=60)
    client = start_stream(
        lab, folder, "vm1", "--peer", f"{lab.addr('vm0')}:7100", "--calls", 8, "--pace", 0.1
    )
    lab.wait_for_ring_traffic()
    lab.migrate("vm1", "host1")
    lab.migrate("vm1", "host0")
    time.sleep(3)
    assert host_status(lab)["totals"]["shm_memory_bytes"] <= BUDGET
    client.terminate()
    # The kernel is done with a connection before a slow reader has read its end.
    wait_until(
        lambda: not lab.run("vm1", "ss", "-Htn", "state", "connected", "exclude", "time-wait").stdout
        and tcp_sockets_of(client) == 1,
        "the client to close all but its listener",
    )
    for program in (server, client, rogue):
        program.assert_running()
    assert host_status(lab)["restarts"] == 0

    (folder / "test.timeline").write_text(json.dumps({"finish": time.time_ns()}) + "\n")
    judged = subprocess.run([PARTS / "chaos-check", "--json", folder], capture_output=True, text=True)
    verdict = json.loads(judged.stdout)
    rogues = f"{lab.addr('vm2')}:"
    assert [
        b for b in verdict["breaches"] if rogues not in b["details"] and b["promise"] != "rings-used"
    ] == []
    assert verdict["figures"]["connections_completed"] >= 8
    assert verdict["figures"]["ring_share.all"] > 0.5

    # What it has done holds up nobody's departure. It must be still for this: the lab refuses a channel
    # that does not look sealed.
    rogue.send_signal(signal.SIGSTOP)
    lab.migrate("vm2", "host1")
    lab.verify()
