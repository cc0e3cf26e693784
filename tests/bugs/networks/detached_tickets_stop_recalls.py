#!/usr/bin/python3
# Status: fixed
"""Other software detaches the programs of the lab's cgroup. A reader then hands its socket to a command with a reply
unread, while the writer makes no call. A second connection's reply must have reached TCP when its writer's VM has moved.

In `control` the tickets stay.
"""

import json
import subprocess
from pathlib import Path

from rig.commands import nw
from rig.lab import LAB
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need


def detach_all(pid):
    mount = next(row[1] for row in map(str.split, open("/proc/mounts")) if row[2] == "cgroup2")
    own = next(line[3:] for line in Path(f"/proc/{pid}/cgroup").read_text().splitlines() if line.startswith("0::"))
    labs = Path(mount + own).parent
    need(LAB in labs.name, f"{labs} is not the lab's cgroup")
    for each in json.loads(subprocess.check_output(["bpftool", "--json", "cgroup", "show", labs])):
        subprocess.check_call(["bpftool", "cgroup", "detach", labs, each["attach_type"], "id", str(each["id"])])


def main():
    pairs = [(End("vm0"), End("vm1")) for _ in range(2)]
    for reader, writer in pairs:
        connect(reader, writer)
    CONTROL or detach_all(writer.p.pid)

    reader, writer = pairs[0]
    writer("c.send(b'hello')")
    need_ring_bytes(reader)
    came = [reader("subprocess.run(['timeout', '15', 'head', '-c5'], stdin=c, stdout=subprocess.PIPE).stdout.decode()")]

    reader, writer = pairs[1]
    writer("c.send(b'hello')")
    need_ring_bytes(reader)
    nw("lab", "migrate", "vm1", "host1")
    came += [reader("c.recv(5).decode() if select.select([c], [], [], 15)[0] else ''")]
    print(f"expected: ['hello', 'hello']\ncame:     {came}")
    return came != ["hello"] * 2


run(main)
