"""A writer may be frozen after it has claimed a reader's wake-up, and before it has made it."""

from pathlib import Path

from harness import PYTHON, wait_until

FUTEX, FUTEX_WAIT = 202, 0

# One of the two threads will sleep as the lookout, and the other on its ring's futex with no timeout.
READERS = """
import os, socket, threading
def echo(connection):
    try:
        while connection.send(connection.recv(1)):
            pass
    except ConnectionError:
        os.write(1, b"error ")
with socket.create_server(("", 7000)) as listener:
    for _ in range(2):
        threading.Thread(target=echo, args=listener.accept()[:1]).start()
"""

WRITER = """
import socket, sys, time
connections = [socket.create_connection((sys.argv[1], 7000)) for _ in range(2)]
for connection in connections * 20:
    connection.send(b".")
    connection.recv(1)
time.sleep(1000)
"""


def futex_of_a_sleeper_with_no_timeout(process):
    for path in Path(f"/proc/{process}/task").glob("*/syscall"):
        number, *arguments = path.read_text().split()
        if number == str(FUTEX) and int(arguments[1], 16) == FUTEX_WAIT and int(arguments[3], 16) == 0:
            return int(arguments[0], 16)
    return None


def test_the_reader_still_hears_the_kernel(make_lab):
    lab = make_lab(1, 2)
    eager = {"NEARWIRE_EAGER": "patient"}
    readers = lab.serve("vm0", 7000, PYTHON, "-c", READERS, env=eager)
    lab.start("vm1", PYTHON, "-c", WRITER, lab.addr("vm0"), env=eager)
    wait_until(lambda: sum(lab.totals()[path] for path in ("shm_bytes", "tcp_bytes")) == 80, "the last echo")
    address = wait_until(lambda: futex_of_a_sleeper_with_no_timeout(readers.pid), "a sleeper")
    with open(f"/proc/{readers.pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(address)
        memory.write(bytes(4))  # the claim
    lab.run("vm0", "ss", "--kill", "--tcp", "sport = :7000", plain=True)
    assert readers.finish(timeout=30) == "error error "
