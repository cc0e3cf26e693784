#!/usr/bin/python3
# Status: fixed
"""A child is killed just after its splice has put unread ring bytes in a pipe, and its parent reads them again.

Pipe and socket together must give each byte once. While the agent is frozen, the stream may end early in an error.
In the control the child finishes its splice.
"""

import os
import signal

import tracing
from rig.lab import lab
from rig.pair import CONTROL, End, connect, need_ring_bytes, run

SENT, PIECE, SPLICE = bytes(range(200)), 40, 275


def fork_splicer(c, pipe, cue):
    if not (child := os.fork()):
        os.read(cue[0], 1), os.splice(c.fileno(), pipe[1], PIECE), os._exit(0)
    return child


def read_all(c, pipe):
    got = os.read(pipe[0], len(SENT))
    try:
        while piece := c.recv(len(SENT)):
            got += piece
    except ConnectionResetError:
        return [got.hex(), "ECONNRESET"]
    return [got.hex(), "EOF"]


def stream_past_splicer(has_agent):
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    client("c.send(SENT)"), need_ring_bytes(server), client("c.shutdown(socket.SHUT_WR)")
    child = server("pipe, cue = os.pipe(), os.pipe()\nfork_splicer(c, pipe, cue)")
    has_agent or lab("pause", "host0")
    tracing.seize(child), server("os.write(cue[1], b'.')")
    tracing.run_to_call(child, lambda call, *_: call == SPLICE), tracing.run_to_call(child, lambda *_: True)
    tracing.let_go(child) if CONTROL else (os.kill(child, signal.SIGKILL), tracing.wait_for(child))
    got, end = server("os.wait()\nread_all(c, pipe)")
    has_agent or lab("resume", "host0")
    print(f"{'with' if has_agent else 'without'} the agent: {len(got) // 2} of {len(SENT)} bytes, and then {end}")
    return bytes.fromhex(got), end


def main():
    whole, cut = (SENT, "EOF"), (SENT[:PIECE], "ECONNRESET")
    return stream_past_splicer(True) != whole or stream_past_splicer(False) not in (whole, cut)


run(main)
