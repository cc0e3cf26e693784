#!/usr/bin/python3
# Status: fixed
"""A writer with TCP_CORK hands its socket to a command while the agent is away. Its ring's bytes, which had arrived long
before, are recalled, and must not stay corked for 200 ms. The reader's count of unread bytes would fall, and its close
on an unread byte would read as a clean end. `control` leaves the cork out.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run


def main():
    writer, reader = End("vm0"), End("vm1")
    connect(writer, reader)
    writer(f"c.setsockopt(6, socket.TCP_CORK, {not CONTROL}); c.send(bytes(1000)); time.sleep(.5)\n0")
    need_ring_bytes(reader)
    before = reader("c.recv(2000, socket.MSG_PEEK)")
    nw("lab", "pause", "host0")
    writer("subprocess.call('true', stdin=c)")
    after = reader("c.recv(2000, socket.MSG_PEEK)")
    reader("c.recv(999); c.close()\n0")
    end = writer("c.recv(1)")
    nw("lab", "resume", "host0")
    print("the reader saw", before, "bytes and then", after, "and after its close on the last the writer read", end)
    return (after, end) != (1000, "ECONNRESET")


run(main)
