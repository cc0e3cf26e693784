"""Two of libvirt's domains, with one checked connection, are started, migrated, saved and restored."""

import contextlib

import pytest
from domains import HOOK, complaints_in
from harness import NEARWIRE, wait_until
from machines import PATIENCE
from streams import Stream, ask

UNREAD_BYTES = 30000
FOR_GOOD = "--persistent", "--undefinesource"


@pytest.fixture(scope="module")
def hosts(rig):
    return [rig.add_host(), rig.add_host()]


def start(vm):
    vm.host.libvirt("prepare", vm.name, "--address", vm.address, "--apply")
    vm.host.virsh("start", vm.name)
    return vm


@pytest.fixture(scope="module")
def stream(rig, hosts):
    """Each test starts and ends with both VMs on one host."""
    vms = [start(rig.define(hosts[0])) for _ in range(2)]
    for vm in vms:
        vm.await_boot()
        vm.await_agent()
    return Stream(*vms)


@contextlib.contextmanager
def unread_bytes(stream):
    stream.leave_unread(reader := stream.ends[0], UNREAD_BYTES)
    yield reader.vm
    ask(stream.peer_of(reader), "send", 1000)
    reader.signal("CONT")
    stream.settle()
    stream.await_rings()


def other(hosts, vm):
    return hosts[1 - hosts.index(vm.host)]


def complaints_inside(vm):
    return complaints_in(vm.start(NEARWIRE, "doctor", "--json", plain=True).wait())


def test_an_unprepared_move_is_refused_and_what_it_says_works(stream, hosts):
    with unread_bytes(stream) as reader:
        target = other(hosts, reader)
        for verb, *words in ("migrate", "--live", target.uri), ("save", "/run/saved"), ("managedsave",):
            with pytest.raises(RuntimeError, match="run-nearwire-libvirt-depart"):
                reader.host.virsh(verb, reader.name, *words)
        for verb in "depart", "remove":
            with pytest.raises(RuntimeError, match="nearwire libvirt depart"):
                reader.host.run("vm", verb, reader.name)
        for vm in (end.vm for end in stream.ends):
            vm.host.libvirt("depart", vm.name)
            vm.host.virsh("migrate", "--live", vm.name, target.uri, *FOR_GOOD)
            vm.await_arrival(target)


def test_a_saved_domain_is_restored_by_virsh(stream):
    with unread_bytes(stream) as vm:
        vm.host.libvirt("save", vm.name, "/run/saved")
        vm.host.virsh("restore", "/run/saved")
        vm.await_agent()
        vm.host.libvirt("depart", vm.name)
        vm.host.virsh("managedsave", vm.name)
        vm.host.virsh("start", vm.name)
        stream.note_restore(vm)


def test_a_domain_outlives_questions_about_its_disk_and_takes_no_snapshot_that_is_of_no_use(stream):
    with unread_bytes(stream) as vm:
        host = vm.host
        host.call("qemu-img", "create", "-f", "qcow2", "/run/disk", "1M")
        host.virsh("attach-disk", vm.name, "/run/disk", "vda", "--subdriver", "qcow2", "--live")
        assert f"block.0.capacity={1 << 20}" in host.virsh("domstats", vm.name)
        host.libvirt("depart", vm.name)
        with pytest.raises(RuntimeError, match="nearwire-needs-disk-only"):
            host.virsh("snapshot-create-as", vm.name)
        host.run("vm", "arrive", vm.name)
        host.virsh("snapshot-create-as", vm.name, "--disk-only", "--no-metadata")
        host.virsh("blockcommit", vm.name, "vda", "--active", "--pivot")
        host.virsh("detach-disk", vm.name, "vda", "--live")
        wait_until(lambda: "vda" not in host.virsh("domblklist", vm.name), "the disk to go", PATIENCE)


def test_a_domain_that_the_agent_has_left_is_not_saved_until_it_is_added(stream):
    with unread_bytes(stream) as vm:
        vm.host.run("agent", "leave")
        wait_until(lambda: not vm.host.status()["vms"], "the agent to leave", PATIENCE)
        with pytest.raises(RuntimeError, match="run-nearwire-libvirt-depart"):
            vm.host.virsh("save", vm.name, "/run/saved")
        vm.host.run("agent", "leave", "--undo")
        with pytest.raises(RuntimeError, match=f"nearwire libvirt add {vm.name}"):
            vm.host.libvirt("depart", vm.name)
        for end in stream.ends:
            vm.host.libvirt("add", end.vm.name)
        stream.note_restore(vm)  # This run came from a file, and has departed since.


def test_one_command_moves_a_domain_under_load(stream, hosts):
    with stream.flowing():
        for end, way in zip(stream.ends, ([], ["--p2p", "--tunnelled"])):
            target = other(hosts, end.vm)
            end.vm.host.libvirt("migrate", end.vm.name, target.uri, "--", *FOR_GOOD, *way)
            end.vm.await_arrival(target)
    stream.await_rings()


def test_a_paused_domain_with_a_device_that_libvirt_has_plugged_goes_away_and_back(stream, hosts):
    with unread_bytes(stream) as vm:
        device = "<rng model='virtio'><backend model='builtin'/></rng>"
        vm.host.virsh("attach-device", vm.name, "/dev/stdin", "--live", input=device)
        with pytest.raises(RuntimeError, match="No more available PCI slots"):
            vm.host.virsh("attach-device", vm.name, "/dev/stdin", "--live", input=device)
        vm.host.virsh("suspend", vm.name)
        home, away = vm.host, other(hosts, vm)
        home.libvirt("migrate", vm.name, away.uri)
        away.libvirt("migrate", vm.name, home.uri)
        home.virsh("resume", vm.name)


def test_an_interrupted_move_is_called_off(stream, hosts):
    with unread_bytes(stream) as vm:
        words = "migrate", vm.name, other(hosts, vm).uri
        command = vm.host.start(NEARWIRE, "libvirt", *words, "--", "--bandwidth", 1)
        wait_until(lambda: "Data processed" in vm.host.virsh("domjobinfo", vm.name), "the copy", PATIENCE)
        with pytest.raises(RuntimeError, match="has departed already"):
            vm.host.libvirt(*words)
        command.terminate()
        assert command.wait(PATIENCE) == 1 and f"{vm.name} stays here" in command.output(), command.output()


def test_a_domain_stays_if_the_next_host_lacks_its_agent_or_the_hook(stream, hosts):
    with unread_bytes(stream) as vm:
        target = other(hosts, vm)
        with target.killed(), pytest.raises(RuntimeError, match=f"(?s)agent.*{vm.name} stays here"):
            vm.host.libvirt("migrate", vm.name, target.uri)
        target.call("mv", HOOK, "/etc/hook")
        with pytest.raises(RuntimeError, match=f"{vm.name} stays here"):
            vm.host.libvirt("migrate", vm.name, target.uri)
        target.call("mv", "/etc/hook", HOOK)


def test_doctor_finds_nothing_missing_on_either_side(stream):
    vm = stream.ends[0].vm
    assert not complaints_inside(vm)
    assert not [check for check in vm.host.complaints() if check.startswith(("libvirt", "real-vms"))]


def test_a_guest_that_lacks_something_runs_on_tcp_and_doctor_names_it(rig, stream):
    host = stream.ends[0].vm.host
    with host.killed():
        vm = start(rig.define(host, boot=""))
    assert f"nearwire libvirt add {vm.name}" in host.complaints()["libvirt-domains"]
    vm.await_boot()
    inside = complaints_inside(vm)
    assert "memmap=" in inside["boot-options"] and "has not added" in inside["host"]
    with vm.without_agent():
        host.libvirt("add", vm.name)
        assert f"answers in {vm.name}" in host.complaints()["real-vms"]
    vm.await_agent()
    with Stream(stream.ends[0].vm, vm).flowing():
        wait_until(lambda: host.totals(vm)["tcp_bytes"] > 1 << 20, "bytes on TCP", PATIENCE)
    assert host.totals(vm)["shm_bytes"] == 0
    stream.await_rings()


def test_a_domain_has_rings_after_a_reset_and_after_a_new_start(stream):
    first, second = (end.vm for end in stream.ends)
    first.host.virsh("reset", first.name)
    for verb in "destroy", "start":
        second.host.virsh(verb, second.name)
    for vm in first, second:
        vm.await_boot()
    Stream(first, second).await_rings()
