"""For tests of bytes that are left unread in a ring, and of their recall."""

import contextlib
import json
import os
import select
import signal
import subprocess
import time

from harness import wait_until

# Takes a port. Echoes until it sees a dot, and then prints "holding".
HOLD_UNREAD = """
import os, socket, sys
connection, _ = socket.create_server(("", int(sys.argv[1]))).accept()
while (byte := connection.recv(1)) != b".":
    connection.send(byte)
print("holding", flush=True)
"""

# Takes an address and a port. Has bytes echoed until a line of input comes, and in the end waits for another.
SEND_UNREAD = """
import os, select, socket, sys
connection = socket.create_connection(sys.argv[1:3])
while not select.select([sys.stdin], [], [], 0.001)[0]:
    connection.send(b"x")
    connection.recv(1)
input()
connection.send(b".unread")
sys.stdin.readline()
"""


def leave_unread(lab, reader, writer):
    """For two such programs, in vm0 and vm1. The writer's input is a pipe."""
    lab.wait_for_ring_traffic()
    print(file=writer.stdin, flush=True)
    reader.wait_for_output("holding")
    listing = lab.run("vm0", "ss", "-Htn", "state", "established", plain=True).stdout
    assert listing.split()[0] == "0", "the unread bytes are not in a ring"


@contextlib.contextmanager
def watch_for_recall(worker):
    """Yields a function that says whether the worker has begun one, as its new table of descriptors shows.

    The tracer also draws the recall out to some milliseconds.
    """
    words = ["strace", "-f", "-etrace=close_range", f"-p{worker}"]
    with subprocess.Popen(words, stderr=subprocess.PIPE, bufsize=0) as tracer:
        said = bytearray(tracer.stderr.readline())

        def has_begun():
            if select.select([tracer.stderr], [], [], 0.001)[0]:
                said.extend(tracer.stderr.read(4096))
            return b"close_range(" in said

        try:
            yield has_begun
        finally:
            tracer.kill()


def strike_in_hand_back(lab, host, blow, delay, is_over, begin=lambda: None):
    """Signals the host's worker `delay` seconds into a recall, and waits for it to end.

    Returns False if none was seen between `begin()` and `is_over()`.
    """
    folder = lab.state_folder(host)

    def find_worker():
        status = lab.cli("status", "--json", "--state-dir", folder, check=False)
        return status.returncode == 0 and json.loads(status.stdout)["hosts"][0].get("worker_pid")

    try:
        pid = wait_until(find_worker, "an agent")
        with open(os.pidfd_open(pid), "rb") as worker, watch_for_recall(pid) as has_begun:
            begin()
            while not has_begun():
                if is_over():
                    return False
            time.sleep(delay)
            signal.pidfd_send_signal(worker.fileno(), blow)
            return bool(select.select([worker], [], [], 30)[0])
    except ProcessLookupError:  # it was on its way out already
        return False
