"""What becomes of a connection between VMs under QEMU when an agent, a QEMU or a kernel dies.

The tests share the VMs. VM_ERROR_SECONDS=2 also holds each error to the promised time, which an emulator
keeps only on an idle machine.
"""

import contextlib
import os
import time

import pytest
from harness import PYTHON, TEST_BIN, wait_until
from machines import EAGER, PATIENCE, Rig, regions_shared_by
from streams import Stream, ask
from talkers import CLIENT, ECHO_SERVER

ERROR_DUE = float(os.environ.get("VM_ERROR_SECONDS", PATIENCE))

# It sleeps until its second line of input has come back.
SLEEPER = """
import select
end, other = connect_on_rings(), connect_on_rings()
waiter = getattr(select, sys.argv[2], select.poll)()
for each in end, other:
    waiter.register(each, select.POLLIN)
def sleep():
    sys.argv[2] == "recv" or waiter.poll()
    print(end.recv(100).decode(), flush=True)
threading.Thread(target=sleep).start()
print("ready", flush=True)
end.sendall(input().encode())
"""


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("vms"), [PYTHON, TEST_BIN / "stream_peer"]) as rig:
        yield rig


@pytest.fixture(scope="module")
def hosts(rig):
    return rig.add_host(), rig.add_host()


@pytest.fixture(scope="module")
def booted(rig, hosts):
    return rig.boot(hosts[0], 3)


@pytest.fixture
def vms(rig, booted):
    with rig.without_complaints("vm_not_heard"):
        yield booted


@contextlib.contextmanager
def errors_at(*ends):
    yield
    began = time.monotonic()
    for end in ends:
        assert "Connection reset by peer" in end.wait()
    print(f"The errors took {(seconds := time.monotonic() - began):.2f} s")
    assert seconds < ERROR_DUE


def await_one_region(vms):
    wait_until(lambda: all(len(vm.regions()) == 1 for vm in vms), "the old regions to go", PATIENCE)


def test_every_kind_of_sleeper_outlives_the_inner_agent(vms):
    client, server = vms[:2]
    server.serve(7777, PYTHON, "-S", "-c", ECHO_SERVER, env=EAGER)
    sleepers = [
        client.start(PYTHON, "-S", "-c", CLIENT + SLEEPER, server.address, kind, env=EAGER)
        for kind in ("recv", "poll", "epoll")
    ]
    assert [each.read_line() for each in sleepers] == ["ready\n"] * 3
    with client.without_agent():
        for each in sleepers:
            each.tell("woken")
        assert [each.wait() for each in sleepers] == ["woken\n"] * 3


def test_a_stream_outlives_each_inner_agent(vms):
    stream = Stream(*vms[:2])
    for vm in vms[:2]:
        stream.await_rings()
        with contextlib.ExitStack() as absence, stream.flowing():
            absence.enter_context(vm.without_agent())
    stream.await_rings()
    await_one_region(vms[:2])


def test_the_next_inner_agent_guards_a_stopped_readers_bytes(vms):
    kept, lost = streams = Stream(*vms[:2]), Stream(*vms[:2])
    for stream in streams:
        stream.leave_unread(stream.ends[0], 30000)
    with vms[0].without_agent():
        ask(kept.ends[1], "send", 1000)
    Stream(*vms[:2]).await_rings()
    kept.ends[0].signal("CONT")
    kept.settle()
    lost.ends[0].signal("KILL")
    assert "Connection reset by peer" in lost.ends[1].wait()
    await_one_region(vms[:2])


def test_a_region_that_is_unplugged_too_soon_does_not_spoil_the_next(vms):
    old, vm = Stream(*vms[:2]), vms[0]
    old.leave_unread(old.ends[0], 1000)
    await_one_region(vms[:2])
    [device] = vm.regions()
    with vm.host.killed():
        vm.qemu.qmp("device_del", id=f"nearwire-device{device}")
        wait_until(lambda: not regions_shared_by(*vms[:2]), "the region to go", PATIENCE)
    new = Stream(*vms[:2])

    def share_a_region():
        for end in new.ends:
            ask(new.peer_of(end), "await", ask(end, "send", 1))
        return regions_shared_by(*vms[:2])

    wait_until(share_a_region, "the next region", PATIENCE)
    old.ends[0].signal("KILL")
    new.await_rings()


def test_an_agent_that_talks_nonsense_harms_only_its_own_vm(vms):
    liar, host = vms[2], vms[0].host
    bystanders, partners = Stream(*vms[:2]), Stream(vms[0], liar)
    for stream in bystanders, partners:
        stream.await_rings()
    before = host.status()["worker_pid"], host.totals(vms[1])["paired_connections"]
    with liar.without_agent():
        # A Hello is its own answer.
        script = "exec <>$(echo /dev/vport*) >&0; grep -m 1 '^.0,'; exec cat /dev/urandom"
        babbler = liar.start("sh", "-c", script, plain=True)
        host.process.wait_for_output("parse error", PATIENCE)
        for stream in bystanders, partners:
            with stream.flowing():
                pass
        babbler.signal("KILL")
        babbler.wait()
    for stream in bystanders, partners:
        stream.await_rings()
    assert (host.status()["worker_pid"], host.totals(vms[1])["paired_connections"]) == before


def test_a_stream_outlives_the_hosts_agent(vms):
    stream = Stream(*vms[:2])
    stream.await_rings()
    with contextlib.ExitStack() as absence, stream.flowing():
        absence.enter_context(vms[0].host.killed())
        with pytest.raises(RuntimeError, match="run-nearwire-vm-migrate"):
            vms[0].qemu.qmp("migrate", uri=f"unix:{vms[0].qemu.folder}/nobody")
    stream.await_rings()


def test_the_next_hosts_agent_migrates_a_vm_that_has_missed_the_change(hosts, vms):
    mover = vms[2]
    stream = Stream(mover, vms[0])
    stream.await_rings()
    mover.qemu.qmp("stop")
    ask(stream.ends[1], "send", 30000)
    with hosts[0].killed():
        pass
    mover.migrate(hosts[1])
    ask(stream.ends[1], "send", 1000)
    mover.qemu.qmp("cont")
    stream.settle()


@pytest.fixture
def far(hosts, vms):
    if vms[2].host is hosts[0]:
        vms[2].migrate(hosts[1])
    return vms[2]


def partners_of(victim, near, far):
    """Idle ends: a blocking one and one in epoll that are on rings, and one on another host."""
    # A program that is dropped ends, and sends a FIN.
    victim.streams = streams = Stream(near, victim), Stream(victim, near), Stream(victim, far)
    for stream in streams[:2]:
        stream.await_rings()
    streams[2].settle()
    return [end for stream in streams for end in stream.ends if end.vm is not victim]


def test_a_reset_gives_errors_on_every_host_and_the_next_boot_gets_rings(vms, far):
    victim, near = vms[:2]
    incarnation = victim.describe()["incarnation"]
    victim.qemu.qmp("set-action", reboot="reset")
    with errors_at(*partners_of(victim, near, far)):
        victim.qemu.qmp("stop")  # so that its next kernel resets nothing
        victim.qemu.qmp("system_reset")
    victim.qemu.qmp("cont")
    wait_until(victim.is_up, "the next boot", PATIENCE)
    Stream(victim, near).await_rings()
    assert victim.describe()["incarnation"] > incarnation


def test_a_killed_qemu_gives_errors_on_every_host_and_a_paused_one_none(vms, far):
    victim, near = vms[:2]
    *ends, paused_end = partners_of(victim, near, far)
    survivors = Stream(near, far)
    survivors.settle()
    far.qemu.qmp("stop")
    with errors_at(*ends):
        victim.qemu.process.kill()
    ask(survivors.ends[0], "send", 1000)
    time.sleep(3)  # the length of the pause, which outlasts every limit of crash detection
    with errors_at(paused_end):
        far.qemu.qmp("cont")
    survivors.settle()
    assert [vm["name"] for vm in near.host.status()["vms"]] == [near.name]


def test_a_qemu_that_dies_with_its_hosts_agent_is_reported_by_the_next(vms, far):
    stream = Stream(vms[1], far)
    stream.settle()
    with errors_at(stream.ends[1]), vms[1].host.killed():
        vms[1].qemu.kill()
    wait_until(lambda: not vms[1].host.status()["vms"], "the VM to be forgotten", PATIENCE)
