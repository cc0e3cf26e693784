#!/usr/bin/python3
# Status: fixed
"""A close goes on waiting for a loan to the agent that is over. That spends the waits of the whole channel, so the next
close returns while the agent still holds its socket, and its port.

A real loan is too short to aim at, so the script sets and clears the agent's flag for one. In the control there is none.
"""

import re
import struct
from pathlib import Path

import tracing
from rig.pair import CONTROL, End, connect, run
from rig.verdict import Missed
from scenarios.held_threads import Held, on_cue  # noqa: F401

CLOSE, PPOLL, SO_COOKIE = 3, 271, 57


def find_loan(end, memory):
    """See channel::End, in which the flag is 14 bytes before the cookie."""
    cookie = bytes.fromhex(end("c.getsockopt(socket.SOL_SOCKET, SO_COOKIE, 8).hex()"))
    fields = re.escape(struct.pack("i", end("c.fileno()"))) + b"(?s:....)" + re.escape(cookie)
    maps = Path(f"/proc/{end.p.pid}/maps").read_text().splitlines()
    start = memory.seek(next(int(line.split("-")[0], 16) for line in maps if "nearwire-channel" in line))
    return start + re.search(fields, memory.read(64 << 10)).end() - len(cookie) - 14


def set_loan(memory, flag, is_lent):
    memory.seek(flag), memory.write(bytes([is_lent]))


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    closer, calls = Held(client, "c.close()"), []

    def naps_or_closes(call, *_):
        calls.append(call)
        return call in (PPOLL, CLOSE)

    with open(f"/proc/{client.p.pid}/mem", "r+b", buffering=0) as memory:
        flag = find_loan(client, memory)
        CONTROL or set_loan(memory, flag, True)
        closer.run_to(naps_or_closes)
        if not CONTROL and calls[-1] == CLOSE:
            closer.result()
            raise Missed("the close met no loan, as when a real one ends meanwhile")
        if not CONTROL:
            set_loan(memory, flag, False), closer.finish_system_call()
            tracing.run_to_call(closer.thread, naps_or_closes)
    closer.result()
    print("with no loan, the close", "is made" if calls[-1] == CLOSE else "waits on")
    return calls[-1] != CLOSE


run(main)
