"""For tests of bytes that are left unread in a ring, and of their hand-back."""

import json
import os
import select
import signal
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


def strike_in_hand_back(lab, host, blow, delay, is_over, begin=lambda: None):
    """Signals the host's worker `delay` seconds into a hand-back, and waits for it to end.

    Returns False if none was seen between `begin()` and `is_over()`.
    """
    folder = lab.state_folder(host)

    def find_worker():
        status = lab.cli("status", "--json", "--state-dir", folder, check=False)
        return status.returncode == 0 and json.loads(status.stdout)["hosts"][0].get("worker_pid")

    try:
        with open(os.pidfd_open(wait_until(find_worker, "an agent")), "rb") as worker:
            begin()
            while not any(folder.glob("live/hand-backs/v*[0-9]")):
                if is_over():
                    return False
                time.sleep(0.0001)
            time.sleep(delay)
            signal.pidfd_send_signal(worker.fileno(), blow)
            return bool(select.select([worker], [], [], 30)[0])
    except ProcessLookupError:  # it was on its way out already
        return False
