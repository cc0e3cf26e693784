#!/usr/bin/python3
# Status: fixed
"""A thread's long non-blocking write is under way as another thread's command has the socket's rings recalled. The write is cut
short, and the thread waits for an edge. The peer reads everything meanwhile.

A tracer and a pause of the agent only set the moments. In the control the write is over first.
"""

import time

from rig.lab import lab
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need
from scenarios.held_threads import Held, on_cue  # noqa: F401

SENDTO, SENDMSG = 44, 46


def main():
    peer, writer = End("vm0"), End("vm1")
    connect(peer, writer)
    peer("c.send(b'unread')")
    need_ring_bytes(writer)
    writer("c.set_inheritable(True); c.setblocking(False); os.waitpid(os.fork() or os._exit(0), 0)\n0")
    writer("e = select.epoll(); e.register(c, select.EPOLLOUT | select.EPOLLET); e.poll(1); e.poll(0.1)\n0")
    number = writer("c.fileno()")
    write = Held(writer, "c.send(bytes(32 << 20))")
    write.run_to(lambda call, *words: call in (SENDTO, SENDMSG) and words[0] == number)
    sent = CONTROL and write.result()
    writer("command = background(lambda: os.system('true'))\ncommand(0.5)")
    lab("pause", "host0")
    sent = sent or write.result()
    need(isinstance(sent, int) and sent < 32 << 20, f"the write gave {sent}")
    writer("wait = background(lambda: e.poll(30))\n0")
    peer(f"c.recv({sent}, socket.MSG_WAITALL)")
    time.sleep(0.2)
    lab("resume", "host0")
    need(writer("command(10)") == 0, "the command failed")
    events, has_room = writer("wait(15)"), writer("bool(select.select([], [c], [], 0)[1])")
    print(f"the peer has read all {sent} bytes. epoll: {events}. select finds room: {has_room}")
    return events == "BLOCKED"


run(main)
