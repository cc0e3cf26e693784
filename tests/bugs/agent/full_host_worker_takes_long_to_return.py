#!/usr/bin/python3
# Status: fixed
# Needs: quiet, links
"""A host has 1,000 idle VMs, within the stated limit of 1,024. `agent reload` (or a worker's death) then
leaves it with no agent for many seconds, and the reload fails with "no agent answers". If the start takes
over 16.5 s, the supervisor kills the worker as hung and begins again. Meanwhile commands fail, and a
hand-back resets its connection. The script runs in a PID namespace of its own, so that the machine's other
processes play no part. The times depend on the cores; they were taken with three.

Control: 40 VMs.
"""

import json
import os
import socket
import sys
import time

from rig.namespaces import CONTROL, NEARWIRE, PYTHON, main, until


HOLDER = """
import ctypes, os, resource, sys, time
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
held = []
for _ in range(int(sys.argv[1])):
    assert ctypes.CDLL(None).unshare(0x40000000) == 0
    held.append(os.open("/proc/self/ns/net", os.O_RDONLY))
print("held", *held, flush=True)
time.sleep(600)
"""


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    holder = rig.start(PYTHON, "-c", HOLDER, 38 if CONTROL else 998)
    with socket.socket(socket.AF_UNIX) as agent:
        agent.connect(str(host.state / "control.sock"))
        answers = agent.makefile()
        for number in holder.said("held", 30, "the namespaces").split()[1:]:
            add = {
                "name": f"vm{number}",
                "netns": f"/proc/{holder.pid}/fd/{number}",
                "addresses": [f"fd00::{number}"],
            }
            agent.sendall(json.dumps({"version": 1, "command": "add", **add}).encode() + b"\n")
            assert "result" in json.loads(answers.readline())
    reader, writer = rig.leave_unread(host, web, db, NEARWIRE, "env", "-u", "LD_PRELOAD", "cat")
    time.sleep(3)

    began = time.monotonic()
    reload = rig.start(host.command, "agent", "reload", "--state-dir", host.state)
    time.sleep(0.5)
    reader.tell()
    is_back = until(lambda: len(host.events("agent_ready")) > 1, 45)
    away = time.monotonic() - began
    writer.tell()
    reader.process.wait(20), reload.process.wait(20), time.sleep(0.2)
    print(
        "expected: the reload ends with 0, the agent is back within 2.2 s, and cat prints ['first;second;']"
    )
    print(
        f"came:     it ends with {reload.process.returncode}, the agent is {'back' if is_back else 'still away'} after "
        f"{away:.1f} s ({len(host.events('worker_hung'))} workers killed as hung), and cat prints {reader.lines[2:]}"
    )
    return reload.process.returncode == 0 and away < 2.2 and reader.lines[2:] == ["first;second;"]


if os.getpid() != 1 and os.geteuid() == 0:
    os.execvp(
        "unshare", ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, *sys.argv]
    )
main(case)
