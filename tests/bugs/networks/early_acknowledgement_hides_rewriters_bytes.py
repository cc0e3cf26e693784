#!/usr/bin/python3
# Status: fixed
"""The relay acknowledges "neck" in the reader's name, and delivers it only once the reader has looked for more."""

from rig.own_host import on_a_host_of_its_own, start_agent
from rig.roles import verdict
from scenarios.rewriter import Stream, ask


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
