#!/usr/bin/python3
# Status: fixed
"""A thread sleeps in epoll_wait, in a process that has forked. Another thread meets EMFILE for a moment and
goes on sending, so the socket returns to rings. The sleeper never hears of the reply.

`control` leaves the EMFILE out.
"""

import os
import resource  # noqa: F401 (for the lines that are run)

from rig.pair import CONTROL, End, connect, need_ring_bytes, outcome, run


def meet_the_limit():
    files = []
    while isinstance(file := outcome(lambda: os.open("/dev/null", os.O_RDONLY)), int):
        files.append(file)
    for each in files:
        os.close(each)
    return file


def main():
    def send_a_while():
        server.tell("for _ in range(300): c.recv(1)\n0")
        client("for _ in range(300): c.send(b'x'); time.sleep(.001)\n0")
        server.hear()

    for trial in range(5):
        client, server = End("vm0"), End("vm1")
        client("resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))")
        connect(client, server)
        client("e = select.epoll(); e.register(c, select.EPOLLIN)\nw = background(lambda: len(e.poll()))\n0")
        client("p = os.fork()\np or os._exit(0)\nos.waitpid(p, 0)")
        send_a_while()
        CONTROL or client("meet_the_limit()")
        send_a_while()
        server("c.send(b'reply')")
        if client("w(5)") == "BLOCKED":
            need_ring_bytes(client)
            print(f"trial {trial}: epoll_wait sleeps on")
            return True
        client.kill(), server.kill()
    print("epoll_wait woke every time")
    return False


run(main)
