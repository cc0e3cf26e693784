"""Any number of threads may poll a ring socket each beside one pipe, and all of them hear the pipe."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest
from harness import PYTHON, Process, wait_until

PORT = 7000
THREADS = 64

# Asks on each connection in turn until it gets a line. It keeps them open until its input ends.
CLIENT = f"""
import os, select, socket, sys
connections = [socket.create_connection((sys.argv[1], {PORT})) for _ in range({THREADS})]
while not select.select([0], [], [], 0)[0]:
    for connection in connections:
        connection.send(request := os.urandom(8))
        assert connection.recv(8) == request
print("quiet", flush=True)
sys.stdin.read()
"""


@pytest.fixture
def server(lab):
    program = Path(__file__).with_name("pipe_pollers.py")
    return lab.serve("vm0", PORT, PYTHON, program, PORT, stdin=subprocess.PIPE, text=True)


def tell(process, line, answer):
    before = process.output().count(answer)
    print(line, file=process.stdin, flush=True)
    wait_until(lambda: process.output().count(answer) > before, f"'{answer}'")


def start_client(lab):
    before = lab.totals()["paired_connections"]
    client = lab.start("vm1", PYTHON, "-c", CLIENT, lab.addr("vm0"), stdin=subprocess.PIPE, text=True)
    wait_until(lambda: lab.totals()["paired_connections"] >= before + THREADS, "pairing", timeout=60)
    return client


def use_rings_and_rest(lab, client):
    with lab.on_rings(at_least=50 * THREADS * 16) as is_enough:
        wait_until(is_enough, "nearly all bytes to use rings", timeout=60)
    tell(client, "", "quiet")


def is_running(task):
    try:
        return (task / "stat").read_text().rsplit(") ", 1)[1].startswith("R")
    except OSError:  # it has ended
        return False


def await_hearing(server):
    wait_until(lambda: server.output().count("heard") >= THREADS, "every thread to hear the pipe")


@pytest.mark.parametrize(
    "statement",
    [
        "os.write(writer, b'x')",
        "os.close(writer)",
        "os.write(writer, b'x'); os.closerange(reader, writer + 1)",
    ],
)
@pytest.mark.parametrize("is_busy", [False, True])
def test_all_use_rings_and_hear_the_pipe(lab, server, statement, is_busy):
    use_rings_and_rest(lab, start_client(lab))
    if is_busy:
        start_client(lab)
    assert "heard" not in server.output()
    tell(server, statement, "done")
    wait_until(lambda: server.output().count("heard") == THREADS * (1 + is_busy), "every thread to hear it")


def test_all_hear_a_closed_pipe_whose_number_the_guest_has_for_a_moment(lab, server):
    """A one-shot makes the guest open an epoll set, and strace holds it there while the pipe wakes."""
    use_rings_and_rest(lab, start_client(lab))
    tell(server, "waits = select.epoll(); os.write(1, b'pid %d\\n' % os.getpid())", "done")
    pid = server.output().split("pid ")[1].split()[0]
    hold = "-einject=epoll_create1:delay_exit=600s"
    tracer = Process(["strace", "-etrace=epoll_create1", hold, f"-p{pid}"])
    try:
        tracer.wait_for_output("attached")
        sockets = [each for each in Path(f"/proc/{pid}/fd").iterdir() if "socket:" in os.readlink(each)]
        connection = sorted(int(each.name) for each in sockets)[THREADS // 2]
        one_shot = f"waits.register({connection}, select.EPOLLIN | select.EPOLLONESHOT)"
        print(f"os.close(reader); {one_shot}", file=server.stdin, flush=True)
        tracer.wait_for_output("DELAYED")
        assert os.readlink(f"/proc/{pid}/fd/3") == "anon_inode:[eventpoll]"
        with contextlib.suppress(BrokenPipeError):  # if the lookout has woken already
            Path(f"/proc/{pid}/fd/4").write_text("x")
        wait_until(lambda: not any(map(is_running, Path(f"/proc/{pid}/task").iterdir())), "all to sleep")
    finally:
        tracer.kill_group(), tracer.wait()
    await_hearing(server)


def test_newcomers_hear_a_new_pipe_at_the_number_that_sleepers_still_poll(lab, server):
    use_rings_and_rest(lab, start_client(lab))
    tell(server, "new, writer = os.pipe(); os.dup2(new, reader)", "done")
    use_rings_and_rest(lab, start_client(lab))
    tell(server, "os.write(writer, b'x')", "done")
    await_hearing(server)


def test_through_migrations(lab, server):
    client = start_client(lab)
    for host in ["host1", "host0"] * 5:
        lab.migrate("vm0", host)
    use_rings_and_rest(lab, client)
    tell(server, "os.write(writer, b'x')", "done")
    await_hearing(server)
