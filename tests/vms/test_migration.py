"""Two VMs with kernels of their own chase each other between hosts, by QEMU's live migration.

VM_MIGRATIONS sets another count.
"""

import itertools
import os

import pytest
from harness import NEARWIRE, TEST_BIN, wait_until
from machines import PATIENCE, Rig, regions_shared_by
from streams import Stream, ask

MIGRATIONS = int(os.environ.get("VM_MIGRATIONS", 6))
UNREAD_BYTES = 30000


class Chase:
    """Each scenario starts and ends with both VMs on one host, and nothing in flight."""

    def __init__(self, rig):
        self.hosts = [rig.add_host(), rig.add_host()]
        self.vms = rig.boot(self.hosts[0], 2)
        self.stream, self.migrations = Stream(*self.vms), 0

    def other_host(self, vm):
        return self.hosts[1 - self.hosts.index(vm.host)]

    def move(self, vm, **options):
        vm.migrate(self.other_host(vm), **options)
        self.migrations += 1
        if self.vms[0].host is not self.vms[1].host:
            assert not regions_shared_by(*self.vms)

    def under_load(self, first, second):
        self.stream.await_rings()
        with self.stream.flowing():
            self.move(first.vm)
            self.move(second.vm)

    def with_a_stopped_reader(self, reader, writer, **options):
        self.stream.leave_unread(reader, UNREAD_BYTES)
        self.move(reader.vm, **options)
        ask(writer, "send", 1000)
        self.move(writer.vm)
        reader.signal("CONT")

    def through_a_file(self, reader, writer):
        self.with_a_stopped_reader(reader, writer, through_file=True)
        self.stream.note_restore(reader.vm)

    def called_off(self, reader, writer):
        self.stream.leave_unread(reader, UNREAD_BYTES)
        reader.vm.call_off_migration(self.other_host(reader.vm))
        ask(writer, "send", 1000)
        reader.signal("CONT")


@pytest.fixture(scope="module")
def chase(tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("vms"), [TEST_BIN / "stream_peer"]) as rig, rig.without_complaints():
        yield Chase(rig)


def test_no_byte_is_lost_and_rings_return(chase):
    scenarios = [chase.called_off, chase.under_load, chase.with_a_stopped_reader, chase.through_a_file]
    for turn, scenario in enumerate(itertools.cycle(scenarios)):
        if chase.migrations >= MIGRATIONS:
            break
        first = chase.stream.ends[(turn + turn // len(scenarios)) % 2]
        print(scenario.__name__, first.vm.name, flush=True)
        scenario(first, chase.stream.peer_of(first))
        chase.stream.settle()
    chase.stream.await_rings()
    wait_until(lambda: all(len(vm.regions()) == 1 for vm in chase.vms), "old regions to go", PATIENCE)
    assert len(regions_shared_by(*chase.vms)) == 1
    print(chase.migrations, "migrations, bytes:", *(ask(end, "send", 0) for end in chase.stream.ends))


def test_a_paused_vm_moves_with_the_ring_bytes_that_it_has_yet_to_recall(chase):
    running, paused = chase.stream.ends
    chase.stream.await_rings()
    running.signal("STOP")
    ask(paused, "send", UNREAD_BYTES)
    paused.vm.qemu.qmp("stop")
    chase.move(paused.vm)
    running.signal("CONT")
    ask(running, "send", 1000)
    paused.vm.qemu.qmp("cont")
    ask(paused, "send", 1000)
    chase.stream.settle()
    chase.move(running.vm)
    chase.stream.await_rings()


def test_a_vm_stays_if_the_next_qemu_cannot_load_it(chase):
    vm = chase.vms[0]
    via = "--via", f"env PATH={NEARWIRE.parent}"
    with chase.stream.flowing():
        target, command = vm.start_migration(chase.other_host(vm), "-m", "256M", via=via)
        assert command.wait(PATIENCE) == 1 and f"{vm.name} stays here" in command.output(), command.output()
    assert target.process.wait(PATIENCE) != 0
    chase.stream.await_rings()


def test_a_vm_is_not_saved_to_a_folder(chase, tmp_path):
    vm = chase.vms[0]
    with pytest.raises(RuntimeError, match="is a folder"):
        vm.host.run("vm", "save", vm.name, tmp_path)
    assert vm.describe()["stage"] == "here"


def test_the_agents_finish_a_move_whose_command_and_agents_were_killed(chase):
    vm, hosts = chase.vms[0], (chase.vms[0].host, chase.other_host(chase.vms[0]))
    chase.stream.leave_unread(reader := chase.stream.ends[0], UNREAD_BYTES)
    target, command = vm.start_migration(hosts[1], bandwidth=1 << 16)
    vm.qemu.await_migration("active")
    command.kill()
    with hosts[0].killed(), hosts[1].killed():
        vm.qemu.qmp("migrate-set-parameters", **{"max-bandwidth": 1 << 30})
        # If the last step began by itself, it could overtake an order to cancel, and both QEMUs would run.
        vm.qemu.await_migration("pre-switchover")
        assert target.qmp("query-status")["status"] == "inmigrate"
    wait_until(lambda: vm.describe()["stage"] == "sent", "the migration to end", PATIENCE)
    with pytest.raises(RuntimeError, match="QEMU has no VM to run"):
        vm.arrive()
    vm.qemu.process.terminate()
    vm.settle_in(hosts[1], target)
    vm.await_agent()
    reader.signal("CONT")
    chase.stream.settle()


def test_another_tool_can_migrate_between_depart_and_expect(chase):
    vm, host = chase.vms[1], chase.other_host(chase.vms[1])
    vm.call_off_migration(host)  # which must leave none of its settings in the way
    vm.qemu.qmp("migrate-set-parameters", **{"max-bandwidth": 1 << 30})
    target, there = vm.next_qemu()
    with chase.stream.flowing():
        host.run("vm", "expect", vm.name, *there, input=vm.depart())
        target.qmp("migrate-incoming", uri=(uri := f"unix:{target.folder}/state"))
        vm.qemu.qmp("migrate", uri=uri)
        wait_until(lambda: host.ask("machine", name=vm.name)["stage"] == "here", "the arrival", PATIENCE)
        vm.qemu.process.terminate()
        vm.settle_in(host, target)
