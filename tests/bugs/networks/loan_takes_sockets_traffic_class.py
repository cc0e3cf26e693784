#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""A client on rings is put in a net_cls cgroup. Its socket must keep that class when the agent borrows it, for a probe and
for a recall, since firewalls go by it.
"""

import re
import sys
from pathlib import Path

from rig.commands import nw, run as command, until
from rig.lab import in_vm
from rig.pair import End, connect, run, warm

GROUP = Path("/run/net_cls/client")
SEGMENTS_SENT = "int.from_bytes(c.getsockopt(6, socket.TCP_INFO, 140)[136:], 'little')"


def has_class(when):
    found = re.findall(r"class_id:(\w+)", command(*in_vm("vm0", plain=True), "ss", "-Htn", "--tos").stdout)
    print(f"after {when}, the socket's class is", found)
    return found == ["0x1234"]


def main():
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    (GROUP / "net_cls.classid").write_text(str(0x1234))
    (GROUP / "cgroup.procs").write_text(str(client.p.pid))
    before = client(SEGMENTS_SENT)
    until(lambda: client(SEGMENTS_SENT) > before + 1, 120, "two probes")
    is_kept = until(lambda: has_class("a probe"), 10)
    warm(client, server)
    nw("agent", "drain")
    return not (is_kept and until(lambda: has_class("a recall"), 10))


if "role" not in sys.argv:
    GROUP.parent.mkdir()
    command("mount", "-t", "cgroup", "-o", "net_cls", "none", GROUP.parent)
    GROUP.mkdir()
run(main, options=("--set", "probe_seconds=3"))
