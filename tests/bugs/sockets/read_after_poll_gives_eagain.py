#!/usr/bin/python3
# Status: fixed
"""`poll` shows a byte in a ring. Its writer then recalls the ring by an empty write, behind two datagrams that hold a slow
link for 1 ms. The read that follows must not block, and must get the byte, however often that happens.

In `control` the writer recalls nothing.
"""

import os
import tempfile

from rig.commands import run as run_command
from rig.lab import in_vm
from rig.pair import CONTROL, End, connect, run
from rig.verdict import Missed

ROUNDS = 400
WRITE = f"""
other = socket.socket(type=socket.SOCK_DGRAM)
for _ in range({ROUNDS}):
    os.read(hear, 1), c.send(b'x'), os.read(hear, 1), [other.sendto(bytes(150), c.getpeername()) for _ in range(2)]
    {CONTROL} or c.send(b''), os.write(say, b'.')
0"""
# It rests, since a channel's waits may take only a part of a program's time.
READ = f"""
failed = []
for _ in range({ROUNDS}):
    os.write(say, b'.'), select.select([c], [], []), os.write(say, b'.'), os.read(hear, 1)
    began = time.monotonic()
    came = outcome(lambda: c.recv(1, socket.MSG_DONTWAIT))
    took = time.monotonic() - began
    came == 1 or (failed.append(took), c.recv(1))
    time.sleep(min(4 * took, 0.2))
failed"""


def main():
    run_command(*in_vm("vm1", plain=True), *"tc qdisc add dev eth0 root tbf rate 2mbit burst 200 limit 1mb".split())
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    with tempfile.TemporaryDirectory() as folder:
        os.mkfifo(f"{folder}/0"), os.mkfifo(f"{folder}/1")
        for side, end in enumerate((reader, writer)):
            end(f"hear, say = (os.open('{folder}/%d' % each, os.O_RDWR) for each in ({side}, {1 - side}))\n0")
    writer.tell(WRITE), reader.tell(READ), reader.is_silent(300)
    failed = reader.hear()
    print(f"{len(failed)} of {ROUNDS} reads gave EAGAIN")
    if failed and max(failed) > 0.01:
        raise Missed("the machine has held a packet up for longer than a read may wait")
    return bool(failed)


run(main)
