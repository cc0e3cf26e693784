#!/usr/bin/python3
# Status: fixed
"""A long send goes on over TCP after its ring part, and that step, or the recall before it, takes a reset.
Another thread reads an end of file.

The writer is stopped just after the step. In the control the read comes after the send has returned.
"""

import socket

import tracing
from rig.commands import until
from rig.pair import CONTROL, End, connect, run
from scenarios.held_threads import ABORTIVE, Held, kernels_option, on_cue  # noqa: F401

SENDMSG, CLOSED = 46, b"\7"


def is_wrong(in_recall):
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    step = (SENDMSG, client("c.fileno()"))
    writer = Held(client, "c.send(bytes(64 << 20))")
    writer.run_to(lambda *call: call[:2] == step)
    if in_recall:
        server(f"c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, {ABORTIVE})")
    else:
        writer.finish_system_call()
        tracing.run_to_call(writer.thread, lambda *call: call[:2] == step)
    server("c.close()")
    until(lambda: kernels_option(client, socket.IPPROTO_TCP, socket.TCP_INFO, 1) == CLOSED, 30, "the reset")
    writer.finish_system_call()
    sent = CONTROL and writer.result()
    client("reader = background(lambda: c.recv(1))\nreader(0.5)")
    sent = sent or writer.result()
    end = client("reader(15)")
    print(f"the send gave {sent}, and the read {end}")
    return not isinstance(sent, int) or end != "ECONNRESET"


run(lambda: is_wrong(in_recall=True) or is_wrong(in_recall=False))
