"""A process that was passed a copy of its own socket, and closed it, must still count as a holder."""

from subprocess import PIPE

from harness import PYTHON

READER = """
import os, socket, sys, time
connection, _ = socket.create_server(("", 7000)).accept()

def echo_until(last):
    while (byte := connection.recv(1)) != last:
        connection.send(byte)

def in_child(work):
    if os.fork() == 0:
        work()
        os._exit(0)
    os.wait()

in_child(lambda: None)
one, other = socket.socketpair()
socket.send_fds(one, [b"x"], [connection.fileno()])
os.close(socket.recv_fds(other, 1, 1)[1][0])
print("passed", flush=True)
echo_until(b"1")
in_child(lambda: (echo_until(b"2"), time.sleep(0.2)))
print("then", connection.recv(1), flush=True)
"""

WRITER = """
import select, socket, sys, time
while (connection := socket.socket()).connect_ex((sys.argv[1], 7000)) != 0:
    time.sleep(0.05)

def ping():
    connection.send(b".")
    connection.recv(1)

while not select.select([sys.stdin], [], [], 0.0005)[0]:
    ping()
connection.send(b"1")
for _ in range(2000):
    ping()
    time.sleep(0.0002)
connection.send(b"2a")
time.sleep(1)
connection.send(b"b")
time.sleep(100)
"""


def test_a_later_child_leaves_its_unread_byte_to_the_parent(make_lab):
    lab = make_lab(1, 2)
    reader = lab.start("vm1", PYTHON, "-c", READER)
    writer = lab.start("vm0", PYTHON, "-c", WRITER, lab.addr("vm1"), stdin=PIPE)
    reader.wait_for_output("passed")
    print(file=writer.stdin, flush=True)
    assert reader.finish() == "passed\nthen b'a'\n"
    assert lab.totals()["shm_bytes"] <= 1, "only the first ping can come before the passing"
