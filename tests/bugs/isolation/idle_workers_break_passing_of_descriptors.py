#!/usr/bin/python3
# Status: fixed
"""A stopped worker leaves the agent's descriptors unread. They must not count against root, whose programs in other VMs could
then pass none.

Other tests add to root's count. So strace shows under which real user the agent sends them.
"""

import re
import subprocess
import tempfile
from pathlib import Path

from rig.commands import spawn
from rig.lab import status
from rig.pair import End, connect, run
from rig.verdict import need


def main():
    with tempfile.NamedTemporaryFile("r") as log:
        worker = status()["worker_pid"]
        tracer = spawn("strace", "-o", log.name, "-etrace=sendmsg,setresuid", f"-p{worker}", stderr=subprocess.STDOUT)
        need("attached" in str(tracer.stdout.readline()), "cannot trace the agent")
        connect(End("vm0"), End("vm1"))
        tracer.terminate(), tracer.wait()
        user, senders = "0", []
        for line in log:
            if change := re.match(r"setresuid\((\d+), -1, -1\) += 0", line):
                user = change[1]
            elif re.search(r"SCM_RIGHTS, cmsg_data=\[\d+, \d+, \d+\]", line):
                senders.append(user)
    need(senders, "the agent has granted no channel")
    now = re.search(r"Uid:\t(\d+)", Path(f"/proc/{worker}/status").read_text())[1]
    print("channels were sent as the users", senders, "and the agent is now", now)
    return "0" in senders or now != "0"


run(main)
