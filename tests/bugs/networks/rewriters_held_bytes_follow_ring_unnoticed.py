#!/usr/bin/python3
# Status: fixed
"""As rewriter_adds_the_bytes_that_it_holds. Once the ring has overtaken the held bytes, their arrival must end the connection."""

from rig.own_host import on_a_host_of_its_own, start_agent
from rig.roles import verdict
from scenarios import rewriter
from scenarios.rewriter import Stream, ask

rewriter.ADDED = b"neck"


def main():
    start_agent()
    stream = Stream("early")
    stream.relay.acknowledge_delayed(), stream.await_acknowledgement()
    ask(stream.writer, "s.send(b'body')")
    early = ask(stream.reader, "s.recv(4, socket.MSG_DONTWAIT).decode()")
    stream.deliver()
    return verdict("neck" if early == "EAGAIN" else "ECONNRESET", stream.read(4))


on_a_host_of_its_own(main)
