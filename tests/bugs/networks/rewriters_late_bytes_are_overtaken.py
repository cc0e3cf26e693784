#!/usr/bin/python3
# Status: fixed
"""Behind a rewriter, "neck" arrives after the reader has opened its ring, and while it makes no call. "body" follows."""

import time

from rig.own_host import CONTROL, on_a_host_of_its_own, start_agent
from rig.roles import verdict
from scenarios.rewriter import Stream, ask


def before_a_last_write(name, answers):
    stream = Stream(name)
    time.sleep(1)  # many ticks of the kernel's clock
    stream.deliver(), stream.await_acknowledgement()
    if answers:
        ask(stream.reader, "s.sendto(b'?', s.getpeername())"), ask(stream.writer, "s.recv(1)")
    ask(stream.writer, "s.send(b'body'), s.close()")
    return verdict("neckbody", stream.read(8))


def after_an_early_acknowledgement():
    """Nothing tells the reader which bytes were first, so the connection may fail."""
    stream = Stream("early")
    stream.relay.acknowledge_delayed(), stream.await_acknowledgement()
    ask(stream.writer, "s.send(b'body')")
    stream.deliver()
    came = stream.read(8)
    return verdict(came if came == "ECONNRESET" and not CONTROL else "neckbody", came)


def main():
    start_agent()
    return before_a_last_write("silent", False) | before_a_last_write("answers", True) | after_an_early_acknowledgement()


on_a_host_of_its_own(main)
