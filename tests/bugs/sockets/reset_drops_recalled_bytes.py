#!/usr/bin/python3
# Status: fixed
"""An answer has arrived in a ring, and its writer's link is slow. The writer ends the connection, in each of several ways
that recall the ring and then draw or send a reset. As on TCP, the reader must get all of the answer, in each of its ways.

In `control` the writer just closes.
"""

import itertools

from rig.commands import run as run_command, until
from rig.lab import in_vm
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import Missed

SIZE = 40_000
ANSWER = f"answer = bytes(number % 251 for number in range({SIZE}))\n0"
READ = """
def read(size=lambda: 3000):
    got = b''
    try:
        while more := c.recv(size()): got += more
    except ConnectionResetError:
        pass
    return [len(got), answer.startswith(got)]
def queued(c=c, request=termios.FIONREAD):
    return struct.unpack('i', fcntl.ioctl(c, request, bytes(4)))[0]
def at_once(flags):
    got = c.recv(len(answer), flags)
    return [len(got), answer.startswith(got)]
def cat():
    got = subprocess.run('/bin/cat', stdin=c, capture_output=True, env={}).stdout
    return [len(got), answer.startswith(got)]
def child():
    source, sink = os.pipe()
    os.fork() or (os.write(sink, json.dumps(read()).encode()), os._exit(0))
    return json.loads(os.read(source, 99))
0"""
LINGER = "c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))"
# What the reader does before the end, what the writer does before its close, and what the reader does after it.
ENDS = {
    "a heartbeat": ("0", "0", "c.send(b'x')"),
    "a late linger": ("0", LINGER, "0"),
    "a shutdown on an unread byte": ("c.send(b'x')", "c.shutdown(socket.SHUT_WR)", "0"),
}
WAYS = "read()", "read(queued)", "[queued(), True]", "at_once(socket.MSG_PEEK)", "at_once(socket.MSG_WAITALL)", "cat()", "child()", "queued() and child()"


def is_right(end, way):
    before, ending, after = ("0", "0", "0") if CONTROL else ENDS[end]
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    for each in (reader, writer):
        each(ANSWER), each(READ)
    writer("c.sendall(answer)"), need_ring_bytes(reader)
    if writer("queued(request=termios.TIOCOUTQ)") != 0:
        raise Missed("the answer is not all in the ring")
    reader(before), writer(f"{ending}, c.close()\n0"), reader(after)
    until(lambda: " 01 " not in open(f"/proc/{reader.p.pid}/net/tcp").read(), 20, "the connection's end")
    count, is_true = reader(way)
    print(f"after {end}, {way} gave {count} of {SIZE} bytes" + ", and wrong ones" * (not is_true))
    reader.kill(), writer.kill()
    return count == SIZE and is_true


def main():
    run_command(*in_vm("vm1", plain=True), *"tc qdisc add dev eth0 root tbf rate 2mbit burst 4kb limit 8mb".split())
    return not all([is_right(*case) for case in itertools.product(ENDS, WAYS)])


run(main)
