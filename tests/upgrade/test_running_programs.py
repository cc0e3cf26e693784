"""An upgrade under running programs loses no byte, and leaves no channel beyond the agent's reach."""

import os
import signal
import subprocess

import harness
import pytest
from agent_helpers import ECHO_PEER, PORT, channels_of, connections, host0, start_echo, wait_for_path
from earlier import begins_under, lab_of_release, release  # noqa: F401
from harness import BUILD, PYTHON, wait_until
from releases import install
from unread import HOLD_UNREAD, SEND_UNREAD, leave_unread

ECHO_IN_POLL = """
import select, socket, sys
peer = socket.create_server(("", int(sys.argv[1]))).accept()[0]
while select.select([peer], [], []) and (data := peer.recv(65536)):
    peer.sendall(data)
"""


@pytest.fixture
def old_lab(lab_of_release):  # noqa: F811
    with lab_of_release(2, 2) as lab:
        yield lab


def upgrade(lab, folder, how):
    worker = host0(lab)["worker_pid"]
    lab.cli("agent", "drain")  # as the package does
    install(BUILD, folder)
    if how == "kill":  # between the installation and the reload
        os.kill(worker, signal.SIGKILL)
        wait_until(lambda: host0(lab)["worker_pid"] != worker, "the next worker")
    lab.cli("agent", "reload")
    lab.cli("agent", "undrain")
    assert os.path.samefile(f"/proc/{host0(lab)['worker_pid']}/exe", folder / "lib/nearwire/nearwire")


@pytest.mark.parametrize("how", ["reload", "kill"])
@begins_under("0.5.0")
def test_a_busy_connection_goes_on_and_can_migrate(old_lab, folder, how):
    client = start_echo(old_lab)
    wait_for_path(old_lab, "vm0", "shm")
    upgrade(old_lab, folder, how)
    old_lab.migrate("vm0", "host1")
    wait_until(lambda: not channels_of(client.pid), "the old guest to leave its channel")
    old_lab.verify()
    client.finish()


@pytest.mark.parametrize("how", ["reload", "kill"])
@pytest.mark.parametrize("reader_does", ["read", "exec", "die"])
@begins_under("0.5.0")
def test_bytes_that_were_unread_are_read_or_bring_a_reset(old_lab, folder, how, reader_does):
    step = {
        "read": "print(connection.recv(100).decode())",
        "exec": "os.dup2(connection.fileno(), 0); os.execlp('head', 'head', '-c6')",
        "die": "os.kill(os.getpid(), 9)",
    }[reader_does]
    ending = "try: print(connection.recv(1))\nexcept ConnectionResetError: print('reset')"
    lab, piped = old_lab, {"stdin": subprocess.PIPE}
    reader = lab.serve("vm0", PORT, PYTHON, "-c", HOLD_UNREAD + "input()\n" + step, PORT, **piped)
    writer = lab.start("vm1", PYTHON, "-c", SEND_UNREAD + ending, lab.addr("vm0"), PORT, **piped)
    leave_unread(lab, reader, writer)
    upgrade(lab, folder, how)
    lab.migrate("vm1", "host1")
    print(file=reader.stdin, flush=True)
    reader.wait(30)
    assert reader_does == "die" or reader.output().split() == ["holding", "unread"]
    assert writer.finish().strip() == ("reset" if reader_does == "die" else "b''")


@begins_under("0.5.0")
def test_new_programs_keep_their_rings_in_a_reload_by_the_old_supervisor(old_lab, folder, monkeypatch):
    upgrade(old_lab, folder, "reload")
    with monkeypatch.context() as patch:
        patch.setattr(harness, "NEARWIRE", folder / "bin" / "nearwire")
        client = start_echo(old_lab)
    wait_for_path(old_lab, "vm0", "shm")
    channels = channels_of(client.pid)
    old_lab.cli("agent", "reload")
    wait_for_path(old_lab, "vm0", "shm")
    assert channels_of(client.pid) == channels
    client.finish()


@pytest.mark.parametrize("how", ["reload", "kill"])
@begins_under("0.5.0")
def test_an_idle_program_leaves_its_channel_and_hears_what_comes_later(old_lab, folder, how):
    lab = old_lab
    server = lab.serve("vm1", PORT, PYTHON, "-c", ECHO_IN_POLL, PORT)
    client = lab.start("vm0", PYTHON, ECHO_PEER, PORT, lab.addr("vm1"), stdin=subprocess.PIPE)
    wait_for_path(lab, "vm0", "shm")
    os.kill(client.pid, signal.SIGSTOP)
    upgrade(lab, folder, how)
    lab.cli("agent", "drain")
    wait_until(lambda: not channels_of(server.pid), "the sleeping guest to leave its channel")
    os.kill(client.pid, signal.SIGCONT)
    wait_until(lambda: any(each["tcp_received"] > 100_000 for each in connections(lab, "vm0")), "the echoes")
    client.finish()


@begins_under("0.4.0", "0.5.0")
def test_what_the_release_stored_opens_whole_and_again_after_going_back(
    old_lab, release, folder  # noqa: F811
):
    def stored():
        status = host0(old_lab)
        vms = [[vm[key] for key in ("name", "state", "incarnation", "addresses")] for vm in status["vms"]]
        return vms, status["tcp_ports"], status["budget_bytes"]

    old_lab.cli("agent", "tcp", "--port", 1)
    old_lab.cli("agent", "budget", "64MiB")
    old_lab.cli("vm", "depart", "vm1", "--state-dir", old_lab.state_folder("host0"))
    before = stored()
    upgrade(old_lab, folder, "reload")
    assert stored() == before
    install(release, folder)
    old_lab.cli("agent", "reload")
    assert stored() == before
