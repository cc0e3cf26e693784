"""256 KB lie unread in each ring between two real programs, and a VM departs while both are stopped."""

import os
import signal
import subprocess

import pytest
from agent_helpers import PORT, connections, host0
from harness import PYTHON, wait_until

# Takes a port, and an address if it is to dial. The two exchange bursts, so that their pool grows.
# Each line of input then starts a step, and the last reads all that the peer wrote.
END = """
import random, select, socket, sys
SIZE = 256 << 10
dials = len(sys.argv) > 2
port = int(sys.argv[1])
end = socket.create_connection((sys.argv[2], port)) if dials else socket.create_server(("", port)).accept()[0]
def bytes_of(dialler):
    return random.Random(dialler).randbytes(SIZE)
def exchange(data):
    end.sendall(data)
    assert end.recv(len(data), socket.MSG_WAITALL) == data
if dials:
    while not select.select([sys.stdin], [], [], 0.001)[0]:
        exchange(b"x"), exchange(bytes(3 * SIZE))
    input(), exchange(b".")
else:
    while (byte := end.recv(1)) == b"x":
        end.send(byte), end.sendall(end.recv(3 * SIZE, socket.MSG_WAITALL))
    end.send(byte)
print("warm", flush=True)
input()
end.sendall(bytes_of(dials))
if input("written\\n") == "shrink":
    end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
input("ready\\n")
assert end.recv(SIZE, socket.MSG_WAITALL) == bytes_of(not dials)
end.shutdown(socket.SHUT_WR)
assert end.recv(1) == b""
"""


def step(ends, line, awaited):
    for end in ends:
        print(line, file=end.stdin, flush=True)
    for end in ends:
        end.wait_for_output(awaited)


def queued(lab, vm):
    return sum(map(int, lab.run(vm, "ss", "-Htn", "state", "established", plain=True).stdout.split()[:2]))


@pytest.mark.parametrize("hardship", ["none", "shrink", "killed agent"])
def test_a_stopped_vm_departs_with_both_rings_full(make_lab, hardship):
    lab = make_lab(2, 2)
    server = lab.serve("vm0", PORT, PYTHON, "-u", "-c", END, PORT, stdin=subprocess.PIPE)
    client = lab.start("vm1", PYTHON, "-u", "-c", END, PORT, lab.addr("vm0"), stdin=subprocess.PIPE)
    wait_until(lambda: host0(lab)["granted_bytes"] > 700 << 10, "the pool to grow")
    wait_until(lambda: sum(each["shm_sent"] > 20 << 20 for each in connections(lab)) == 2, "ring traffic")
    print(file=client.stdin, flush=True)
    ends = server, client
    for end in ends:
        end.wait_for_output("warm")
    # Otherwise it would recall the rings by itself, once they had stood still for a second.
    agent = host0(lab)
    held = agent["pid"], agent["worker_pid"]
    for process in held:
        os.kill(process, signal.SIGSTOP)
    try:
        step(ends, "", "written")
        assert queued(lab, "vm0") == queued(lab, "vm1") == 0, "the bytes are not in the rings"
        step(ends, hardship, "ready")
        for end in ends:
            end.send_signal(signal.SIGSTOP)
        if hardship == "killed agent":
            os.kill(agent["worker_pid"], signal.SIGKILL)
    finally:
        for process in reversed(held):
            os.kill(process, signal.SIGCONT)
    lab.migrate("vm1", "host1")
    assert queued(lab, "vm0") + queued(lab, "vm1") >= 512 << 10
    lab.verify()
    for end in ends:
        end.send_signal(signal.SIGCONT)
        print(file=end.stdin, flush=True)
    for end in ends:
        end.finish()
