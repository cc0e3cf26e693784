#!/usr/bin/python3
# Status: open
# Fault: A packet rewriter adds bytes to a stream, holds back as many later ones, and acknowledges those itself. A ring overtakes them if they are like the added ones, or were sent by `sendfile` or before the connection had rings. A reset follows only if they come while the ring is still in use.
# Harm: bytes
# Rank: 96
# Why: With like bytes, both sockets and all that the programs have moved are as they would be with no rewriter.
"""As early_acknowledgement_hides_rewriters_bytes, but the relay adds "neck" to "head", and holds the writer's "neck"."""

from rig.own_host import CONTROL, on_a_host_of_its_own, start_agent
from rig.roles import verdict
from scenarios import rewriter
from scenarios.rewriter import Stream, ask

rewriter.ADDED = b"" if CONTROL else b"neck"


def main():
    start_agent()
    stream = Stream("early")
    stream.relay.acknowledge_delayed(), stream.await_acknowledgement()
    ask(stream.writer, "s.send(b'body')")
    if verdict("EAGAIN", ask(stream.reader, "s.recv(4, socket.MSG_DONTWAIT).decode()")):
        return True
    stream.deliver()
    return verdict("neckbody", stream.read(8))


on_a_host_of_its_own(main)
