#!/usr/bin/python3
# Status: fixed
"""A client splices from a socket whose ring has unread bytes. Their writer is killed as it begins to send them again.
The splice must give the bytes or an error, and never a clean end.

In `control` the writer is not killed.
"""

import subprocess

from rig.commands import nw, spawn, until
from rig.pair import CONTROL, PLAIN, End, connect, need_ring_bytes, run
from rig.verdict import need


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    nw("lab", "pause", "host0")  # or the agent might send them first
    server("c.send(b'last words')")
    need_ring_bytes(client)
    if not CONTROL:
        tracer = spawn("strace", "-einject=sendmsg:signal=KILL:error=EINTR", f"-p{server.p.pid}", stderr=subprocess.STDOUT)
        need(b"attached" in tracer.stdout.readline(), "cannot trace the writer")
    server.tell("c.close()")
    CONTROL or PLAIN or need(server.p.wait(20) != 0, "the writer was not killed")
    until(lambda: " 01 " not in open(f"/proc/{client.p.pid}/net/tcp").read(), 20, "the connection's end")
    came = client("os.splice(c.fileno(), os.pipe()[1], 100) or 'EOF'")
    nw("lab", "resume", "host0")
    print(f"the splice gives {came}")
    return came == "EOF"


run(main)
