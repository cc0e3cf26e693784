#!/usr/bin/python3
# Status: fixed
"""A splice of ring bytes that a forked child shares raises an edge-triggered event. The control does not fork."""

from rig.pair import CONTROL, End, connect, need_ring_bytes, run


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    client("c.send(b'x')"), need_ring_bytes(server)
    server("watch = select.epoll()\nwatch.register(c, select.EPOLLOUT | select.EPOLLET)\nwatch.poll()")
    CONTROL or server("os.fork() or signal.pause()")
    came = server("os.splice(c.fileno(), os.pipe()[1], 1), watch.poll(0)")
    print("the splice and the next wait gave", came)
    return came != [1, []]


run(main)
