#!/usr/bin/python3
# Status: open
# Fault: If the agent and its supervisor are frozen at the very start of a hand-back, that socket stays open after its last holder has closed it. Its peer gets the end of file only when the agent runs again or is killed.
# Harm: delay
# Rank: 63
# Why: The agent must hold a socket to rebuild it, and nothing can take a descriptor from a frozen process.
"""A server with an unread request executes a program, which reads it and exits. strace holds the server's `sendmsg`
up, after the agent has answered its challenge, and the agent is frozen meanwhile. The control freezes it beforehand.
"""

import subprocess

from rig.commands import until
from rig.lab import lab
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need

SENDMSG = "46 "


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    client("c.send(b'request')"), need_ring_bytes(server), server("os.dup2(c.fileno(), 9)")
    execute = "os.execv(sys.executable, [sys.executable, '-c', 'import os; assert os.read(9, 9) == b\"request\"'])"
    if CONTROL:
        lab("pause", "host0"), server.tell(execute)
    else:
        words = ["strace", "-o/dev/null", "-etrace=sendmsg", "-einject=sendmsg:delay_enter=60s", f"-p{server.p.pid}"]
        tracer = subprocess.Popen(words, stderr=subprocess.PIPE, text=True)
        need("attached" in tracer.stderr.readline(), "strace does not attach")
        server.tell(execute)
        until(lambda: open(f"/proc/{server.p.pid}/syscall").read().startswith(SENDMSG), 30, "the request")
        lab("pause", "host0"), tracer.kill(), tracer.wait()
    need(server.p.wait(60) == 0, "the request was not read")
    came = client("background(lambda: c.recv(1))(8)")
    lab("resume", "host0")
    print(f"expected: EOF\ncame:     {came}")
    return came != "EOF"


run(main)
