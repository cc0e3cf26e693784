"""Runs the functions of a script as programs in the VMs of a lab. They talk to the script by lines."""

import errno
import fcntl
import itertools
import json
import os
import select
import socket
import struct
import sys
import termios
import time

from rig.commands import NEARWIRE as NW, SCRIPT, children, expect, hear, nw, spawn, tell, until
from rig.lab import LAB, conclude_in_lab, in_vm, lab, status
from rig.verdict import CONTROL, PLAIN, Missed, NotSetUp
from rig.warming import rounds_onto_rings

ROUNDS = 60


def role_command(role, *args):
    return [sys.executable, "-u", SCRIPT, "role", role.__module__, role.__name__, json.dumps(args)]


def play_role_if_asked():
    if sys.argv[1:2] == ["role"]:
        sys.exit(vars(sys.modules[sys.argv[2]])[sys.argv[3]](*json.loads(sys.argv[4])))


def start(vm, role, *args, plain=False, **options):
    """Runs one of the script's functions in the VM with that number. It talks to us by lines."""
    return spawn(*in_vm(f"vm{vm}", plain or PLAIN), *role_command(role, *args), **options)


def wait_to_be_told():
    os.read(0, 1)


def address(vm):
    return lab("addr", f"vm{vm}")


def agent_pid(host=0):
    hosts = json.loads(nw("status", "--json"))["hosts"]
    pid = next(each["pid"] for each in hosts if each["host"] == f"host{host}")
    if LAB not in open(f"/proc/{pid}/cgroup").read():
        raise NotSetUp("that agent is not this lab's")
    return pid


def warm(s, client, rounds=ROUNDS):
    """Enough round trips to move the connection to rings."""
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for _ in range(rounds):
        if client:
            s.send(b"x"), s.recv(1), time.sleep(0.002)
        else:
            s.send(s.recv(1))
    return s


def chat(s, is_client, trips=40):
    """Like `warm`, but it leaves the socket's options alone."""
    for _ in range(trips):
        if is_client:
            s.send(b"x"), s.recv(1), time.sleep(0.001)
        else:
            s.send(s.recv(1))
    return s


def accepted(port=7000):
    with socket.create_server(("", port)) as listener:
        print("listening")
        return warm(listener.accept()[0], False)


def connected(host, port=7000):
    s = socket.create_connection((host, port))
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for _ in rounds_onto_rings(s, ROUNDS):
        s.send(b"x"), s.recv(1), time.sleep(0.002)
    return s


def in_ring(s):
    """How many of the socket's unread bytes the kernel does not have. It waits for some to come."""
    unread = until(lambda: struct.unpack("i", fcntl.ioctl(s, termios.FIONREAD, bytes(4)))[0], 5)
    inode = str(os.fstat(s if isinstance(s, int) else s.fileno()).st_ino)
    rows = [row.split() for row in open("/proc/thread-self/net/tcp")]
    return unread - next(int(row[4].split(":")[1], 16) for row in rows if row[9] == inode)


def need_ring(count):
    print(f"bytes unread in the ring: {count}")
    if int(count) == 0 and not PLAIN:
        raise Missed("the ring has nothing, perhaps since the agent has recalled it")


def runs(data):
    """b'AAAB' as '3 A, 1 B'."""
    return ", ".join(f"{len(list(same))} {chr(byte)}" for byte, same in itertools.groupby(data)) or "nothing"


def read_to_end(descriptor, seconds=5):
    data, poller = b"", select.poll()
    poller.register(descriptor, select.POLLIN)
    try:
        while poller.poll(seconds * 1000):
            if not (more := os.read(descriptor, 65536)):
                return f"{runs(data)}, then EOF"
            data += more
        return f"{runs(data)}, then silence"
    except OSError as error:
        return f"{runs(data)}, then {errno.errorcode[error.errno]}"


def verdict(expected, came):
    print(f"expected: {expected}\ncame:     {came}")
    return int(came != expected)


def run(case, hosts=1, vms=2, *options, prefix=()):
    """`case` returns whether the bug showed."""
    play_role_if_asked()
    conclude_in_lab(case, hosts, vms, *options, prefix=prefix)
