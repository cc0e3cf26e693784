#!/usr/bin/python3
# Status: fixed
"""Behind a rewriter, "neck" arrives within a tick of the reader's look at its queue. The writer sends "body", and then
closes or returns to TCP. Only then does the reader read."""

from rig.own_host import on_a_host_of_its_own, start_agent
from rig.roles import verdict
from scenarios.rewriter import Stream, ask


def before(name, ending):
    stream = Stream(name)
    stream.deliver(), stream.await_acknowledgement()
    ask(stream.writer, f"s.send(b'body'), {ending}")
    return verdict("neckbody", stream.read(8))


def main():
    start_agent()
    return before("seal", "s.close()") | before("spill", "s.sendto(b'tail', s.getpeername())")


on_a_host_of_its_own(main)
