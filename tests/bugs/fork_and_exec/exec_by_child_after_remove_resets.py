#!/usr/bin/python3
# Status: fixed
"""A removed VM's program forks with ring bytes unread, and exits. Its child then executes a reader outside Nearwire.

Control: the parent waits for the child.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, run
from scenarios.worker_kills import state_folder

READER = """
import json, os
try:
    print(json.dumps(os.read(0, 100).decode()))
except OSError as error:
    print(json.dumps(error.strerror))
"""
DAEMON = f"""
if os.fork():
    {CONTROL} and os.wait(), os._exit(0)
time.sleep(2), os.dup2(c.fileno(), 0)
os.execve(sys.executable, [sys.executable, '-c', {READER!r}], {{}})"""


def main():
    writer, holder = End("vm0"), End("vm1")
    connect(writer, holder)
    writer("c.send(b'unread')")
    need_ring_bytes(holder)
    nw("vm", "remove", "vm1", "--state-dir", state_folder())
    came = holder(DAEMON)
    print(f"expected: unread\ncame:     {came}")
    return came != "unread"


run(main)
