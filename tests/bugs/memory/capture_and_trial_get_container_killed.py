#!/usr/bin/python3
# Status: fixed
# Cores: 3
"""`capture` and `trial` charged up to 4 MiB for each busy process to its container, which the kernel then killed.

Six workers stay busy with 12 MiB left under their limit, while each command records them.
"""

import os
import subprocess
import time

from rig.commands import NEARWIRE, nw, until
from rig.pair import End, run
from rig.verdict import call_witness

WORKERS, ROOM = 6, 12 << 20
SERVE = f"""l = socket.create_server(("", 7000))
for _ in range({WORKERS}):
    if os.fork() == 0:
        c = l.accept()[0]
        while data := c.recv(1 << 16): c.sendall(data)
        os._exit(0)
0"""
ASK = f"""size = mmap.mmap(-1, 4)
size[:] = struct.pack("I", 60000)
for _ in range({WORKERS}):
    if os.fork() == 0:
        try:
            c = socket.create_connection((address, 7000))
            while not c.sendall(data := bytes(*struct.unpack("I", size))) and c.recv(len(data), socket.MSG_WAITALL): pass
        finally:
            os._exit(1)
0"""


def main():
    from cgroups import memory_cgroup

    with memory_cgroup(1 << 30) as (group, usage):
        limit = group / {"memory.current": "memory.max"}.get(usage, "memory.limit_in_bytes")
        client = End("vm0")
        server = End("vm1", ["sh", "-c", f'echo 0 >{group}/cgroup.procs; exec "$@"', "-"])
        try:
            server(SERVE)
            client(f"address = {nw('lab', 'addr', 'vm1')!r}\n{ASK}")
            until(lambda: nw("ss").count(" shm ") == 2 * WORKERS, 60, "rings")
            call_witness()
            limit.write_text(str(int((group / usage).read_text()) + ROOM))
            capture = [NEARWIRE, "capture", "vm1", "--seconds=2", "-w", os.devnull]
            subprocess.run(capture, check=True)
            client("size[:] = struct.pack('I', 100)\n0")
            state = f"/run/nearwire/labs/{os.environ['NEARWIRE_LAB']}/hosts/host0"
            subprocess.run([NEARWIRE, "trial", "--state-dir", state, "--minutes=0.2", "--turn=3"], check=True)
            left = len((group / "cgroup.procs").read_text().split())
            print(f"{left} of {WORKERS + 1} processes are left")
            return left != WORKERS + 1
        finally:
            while pids := (group / "cgroup.procs").read_text().split():
                subprocess.run(["kill", "-KILL", *pids], stderr=subprocess.DEVNULL)
                time.sleep(0.1)


run(main)
