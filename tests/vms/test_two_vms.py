"""Unmodified, unprivileged programs in two VMs that have kernels of their own. The tests share the VMs."""

import itertools
import json

import pytest
from harness import PYTHON, TEST_BIN, wait_until
from machines import EAGER, PATIENCE, Rig, regions_shared_by
from streams import Stream, ask
from talkers import CLIENT, ECHO_SERVER

REDIS = ["redis-server", "redis-benchmark", "redis-cli"]

# It tries the agent's two addresses as the library does, until it gets a line.
BLOCKING_THREADS = """
def talk(end):
    before = segments(end)
    for count in range(300):
        exchange(end, b"%d" % count)
    results.append(segments(end) == before)
results, threads = [], [threading.Thread(target=talk, args=[connect_on_rings()]) for _ in range(8)]
[each.start() for each in threads], [each.join() for each in threads]
print(sum(results), "stayed on rings")
"""

SILENCE = """
import select, time
end = connect_on_rings()
for waits_first in False, True:
    began = time.monotonic()
    end.send(b"x"), waits_first and select.select([end], [], []), end.recv(1)
    for pause in 0, 0.5:
        time.sleep(pause)
        [silence] = struct.unpack_from("I", end.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160), 52)
        print(0.5 * pause <= silence / 1000 <= 1.5 * (time.monotonic() - began) + 0.02 or silence)
"""

OFTEN_PROBED = """
import time
def packets():
    return struct.unpack_from("I", end.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160), 136)[0]
end, counts = connect_on_rings(), []
time.sleep(1)
while counts.append(packets()) or counts[-1] < counts[-20:][0] + 3:
    time.sleep(1)
print("probed")
"""

EXEC_ON_UNREAD_BYTES = """
end = connect_on_rings()
before = segments(end)
end.sendall(b"unread in a ring")
end.recv(16, socket.MSG_PEEK | socket.MSG_WAITALL)
assert segments(end) == before
os.dup2(end.fileno(), 0)
script = "grep -c nearwire /proc/$$/maps; head -c 16; echo ', on TCP' >&0; head -n 1"
os.execve("/busybox", ["sh", "-c", script], {})
"""


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("vms"), [*REDIS, "nft", PYTHON, TEST_BIN / "stream_peer"]) as rig:
        yield rig


@pytest.fixture(scope="module")
def booted(rig):
    client, server = rig.boot(rig.add_host(), 2)
    server.serve(7777, PYTHON, "-S", "-c", ECHO_SERVER, env=EAGER)
    return client, server


@pytest.fixture
def vms(rig, booted):
    with rig.without_complaints():
        yield booted


def run_client(vms, script):
    client, server = vms
    return client.run(PYTHON, "-S", "-c", CLIENT + script, server.address, env=EAGER)


def test_redis_runs_on_rings(vms):
    client, server = vms
    redis = server.serve(6379, "redis-server", "--protected-mode", "no", "--save", "", env=EAGER)
    there = "-h", server.address
    load = client.start("redis-benchmark", *there, "-c", 20, "-n", 10**9, "--csv", "PING", env=EAGER)
    counter = client.start("redis-cli", *there, "-r", -1, "INCR", "n", env=EAGER)
    expected = itertools.count(1)

    def check_replies():
        for _ in range(100):
            assert int(counter.read_line()) == next(expected)
        totals = [vm.host.totals(vm) for vm in vms]
        return all(each["shm_connections"] >= 21 and each["shm_bytes"] > 200_000 for each in totals)

    wait_until(check_replies, "all connections to use rings", PATIENCE)
    for program in load, counter, redis:
        program.signal("KILL")


def test_blocking_threads_are_woken_across_kernels(vms):
    assert run_client(vms, BLOCKING_THREADS) == "8 stayed on rings\n"


def test_unread_bytes_are_recalled_at_an_exec(vms):
    assert run_client(vms, EXEC_ON_UNREAD_BYTES) == "0\nunread in a ring, on TCP\n"


@pytest.mark.parametrize("victim", [0, 1], ids=["blocking", "epoll"])
def test_a_process_killed_on_unread_bytes_resets_its_peer(vms, victim):
    stream = Stream(*vms)
    reader, writer = stream.ends[victim], stream.ends[1 - victim]
    stream.leave_unread(reader, 1000)
    reader.signal("KILL")
    assert "Connection reset by peer" in writer.wait()


def test_a_paused_vm_loses_no_byte_and_keeps_its_rings(vms):
    stream = Stream(*vms)
    stream.await_rings()
    pairings = vms[0].host.totals(vms[0])["paired_connections"]
    vms[0].qemu.qmp("stop")
    ask(stream.ends[1], "send", 1000)
    vms[0].qemu.qmp("cont")
    stream.settle()
    stream.await_rings()
    assert vms[0].host.totals(vms[0])["paired_connections"] == pairings


def test_the_time_of_the_last_arrival_is_by_the_readers_clock(vms):
    assert run_client(vms, SILENCE) == "True\n" * 4


def test_a_vms_own_firewall_is_kept_informed(vms):
    """It would forget a connection long before the packet that each gets in 30 s."""
    rules = "add table t; add chain t c { type filter hook output priority 0; ct state new; }"
    vms[0].run("nft", rules, plain=True)
    setting = "net.netfilter.nf_conntrack_tcp_timeout_established"
    vms[0].run("sysctl", f"{setting}=3", plain=True)
    assert run_client(vms, OFTEN_PROBED) == "probed\n"
    vms[0].run("sysctl", f"{setting}=432000", plain=True)


def test_status_and_ss_show_the_vms(vms):
    stream, host = Stream(*vms), vms[0].host
    stream.await_rings()
    assert f"QEMU {vms[0].qemu.process.pid}" in host.run("vm", "list")
    print(host.run("status"), host.run("ss"))

    def are_listed():
        rows = json.loads(host.run("ss", "--json"))
        on_rings = {(row["vm"], row["pid"]) for row in rows if row["path"] == "shm" and row["shm_sent"] > 0}
        shells = {row["reason_code"] for row in rows if row["local"].endswith(":23")}
        return on_rings >= {(end.vm.name, end.pid) for end in stream.ends} and shells == {"remote"}

    wait_until(are_listed, "both VMs to list their connections", PATIENCE)


def test_a_vm_can_be_removed_and_added_again(vms):
    stream, vm = Stream(*vms), vms[0]
    stream.leave_unread(stream.ends[0], 1000)
    vm.host.run("vm", "remove", vm.name)
    stream.ends[0].signal("CONT")
    stream.settle()
    monitor = vm.qemu.folder / "monitor"
    with pytest.raises(RuntimeError, match=f"belongs to {vms[1].name}"):
        vm.host.run("vm", "add", vm.name, "--qemu", monitor, "--address", vms[1].address)
    with pytest.raises(RuntimeError, match="cannot reach QEMU"):
        vm.host.run("vm", "add", vm.name, "--qemu", f"{monitor}2", "--address", vm.address)
    for _ in range(2):
        vm.add_to(vm.host)
    stream.await_rings()


def test_a_third_vm_gets_a_region_of_its_own(rig, vms):
    client, server = vms
    [third] = rig.boot(server.host, 1)
    for caller in third, client:
        assert run_client((caller, server), BLOCKING_THREADS) == "8 stayed on rings\n"
    assert regions_shared_by(third, server) and regions_shared_by(client, server)
    assert not regions_shared_by(client, third)
    third.qemu.kill()
    wait_until(lambda: len(server.regions()) == len(client.regions()), "its region to go", PATIENCE)


def test_qemu_refuses_a_migration_before_the_departure(vms, tmp_path):
    with pytest.raises(RuntimeError, match="run-nearwire-vm-migrate-or-save"):
        vms[0].qemu.qmp("migrate", uri=f"unix:{tmp_path}/nobody")
