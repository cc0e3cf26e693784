#!/usr/bin/python3
# Status: fixed
# Cores: 2
"""A server writes a long answer of numbered words, whose tail spills to TCP, and is killed on an unread request. The
client has read past its ring's part when it forks and executes `true`, which inherits the socket. It reads on meanwhile.
Only the reset is left to hand back. The agent copies the kernel's queue and rebuilds the socket with it, and nothing
keeps the client's reads out, since no holder has saved bytes.

In `control` the client waits for the command before it reads on.
"""

import array
import os
import time
from pathlib import Path

from rig.commands import until
from rig.pair import CONTROL, End, connect, need_ring_bytes, outcome, run

ROUNDS = 10
ANSWER = array.array("I", range(15000)).tobytes()
EARLY = 20000  # more than a ring takes with the server's SO_SNDBUF


def read_beside_command(c, data, waits):
    c.set_inheritable(True)
    if (child := os.fork()) == 0:
        os.execv("/bin/true", ["true"])
    if waits:
        os.waitpid(child, 0)
    word = bytearray(4)
    while (end := outcome(lambda: c.recv_into(word))) and isinstance(end, int):
        data += word[:end]
        time.sleep(0.00001) if len(data) % 64 == 0 else None
    words = array.array("I", data[: len(data) // 4 * 4])
    return len(data), [(one, other) for one, other in zip(words, words[1:]) if other != one + 1], end or "EOF"


def one_round():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    server("c.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 32768); c.sendall(ANSWER)\n0")
    client(f"early = c.recv({EARLY}, socket.MSG_WAITALL)\nc.send(b'request')")
    need_ring_bytes(server)
    until(lambda: server("fcntl.ioctl(c, termios.TIOCOUTQ, bytes(4)) == bytes(4)"), 20, "the answer's acknowledgement")
    server.kill()
    until(lambda: " 01 " not in Path(f"/proc/{client.p.pid}/net/tcp").read_text(), 20, "the FIN")
    count, jumps, end = client(f"read_beside_command(c, bytearray(early), {CONTROL})")
    client.kill()
    print(f"the client read {count} of {len(ANSWER)} bytes, with the jumps {jumps}, and then {end}")
    return (count, jumps, end) != (len(ANSWER), [], "ECONNRESET")


run(lambda: any([one_round() for _ in range(ROUNDS)]))
