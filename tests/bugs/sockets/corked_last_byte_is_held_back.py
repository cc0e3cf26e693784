#!/usr/bin/python3
# Status: fixed
"""A writer with TCP_CORK forks while the agent is away. Its ring's last byte, which had arrived long before,
goes over TCP and stayed corked for 200 ms. So the reader's count of unread bytes fell, and its close on that
unread byte read as a clean end. `control` leaves the cork out.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run


def main():
    writer, reader = End("vm0"), End("vm1")
    connect(writer, reader)
    writer(f"c.setsockopt(6, socket.TCP_CORK, {not CONTROL}); c.send(bytes(1000)); time.sleep(.5)\n0")
    need_ring_bytes(reader)
    before = reader("c.recv(2000, socket.MSG_PEEK)")
    nw("lab", "pause", "host0")
    writer("os.waitpid(os.fork() or os._exit(0), 0)")
    after = reader("c.recv(2000, socket.MSG_PEEK)")
    reader("c.recv(999); c.close()\n0")
    end = writer("c.recv(1)")
    nw("lab", "resume", "host0")
    print("the reader saw", before, "bytes and then", after, "and after its close on the last the writer read", end)
    return (after, end) != (1000, "ECONNRESET")


run(main)
