"""Runs the functions of a script as programs in the VMs of a lab. They talk to the script by lines."""

import errno
import fcntl
import itertools
import json
import os
import select
import socket
import struct
import subprocess
import sys
import termios
import time

NW = os.environ.get("NEARWIRE", "nearwire")
os.environ.setdefault("NEARWIRE_LAB", "case")
ME = os.path.abspath(sys.modules["__main__"].__file__)
CONTROL = sys.argv[1:] == ["control"]
PLAIN = sys.argv[1:] == ["plain"]  # the same programs, with the trigger, on plain TCP
children = []


class NotSetUp(Exception):
    pass


def lab(*args):
    return subprocess.run(
        [NW, "lab", *map(str, args)], check=True, stdout=subprocess.PIPE, text=True, timeout=60
    ).stdout


def role_command(role, *args):
    return [sys.executable, "-u", ME, "role", role.__name__, json.dumps(args)]


def start(vm, role, *args, plain=False, **options):
    """Runs one of the script's functions in a VM. It talks to us by lines."""
    command = [
        NW,
        "lab",
        "exec",
        *["--plain"] * (plain or PLAIN),
        f"vm{vm}",
        "--",
        *role_command(role, *args),
    ]
    children.append(
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, **options)
    )
    return children[-1]


def hear(child, seconds=15):
    return (
        child.stdout.readline().decode().strip()
        if select.select([child.stdout], [], [], seconds)[0]
        else "SILENT"
    )


def expect(child, word):
    if not (line := hear(child)).startswith(word):
        raise NotSetUp(f"expected {word!r}, and heard {line!r}")
    return line[len(word) :].strip()


def tell(child):
    child.stdin.write(b"\n")


def wait_to_be_told():
    os.read(0, 1)


def address(vm):
    return lab("addr", f"vm{vm}").strip()


def agent_pid(host=0):
    hosts = json.loads(subprocess.check_output([NW, "status", "--json"]))["hosts"]
    pid = next(each["pid"] for each in hosts if each["host"] == f"host{host}")
    if os.environ["NEARWIRE_LAB"] not in open(f"/proc/{pid}/cgroup").read():
        raise NotSetUp("that agent is not this lab's")
    return pid


def warm(s, client, rounds=60):
    """Enough round trips to move the connection to rings."""
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for _ in range(rounds):
        if client:
            s.send(b"x"), s.recv(1), time.sleep(0.002)
        else:
            s.send(s.recv(1))
    return s


def accepted(port=7000):
    with socket.create_server(("", port)) as listener:
        print("listening")
        return warm(listener.accept()[0], False)


def connected(host, port=7000):
    return warm(socket.create_connection((host, port)), True)


def in_ring(s):
    """How many of the socket's unread bytes the kernel does not have."""
    unread = struct.unpack("i", fcntl.ioctl(s, termios.FIONREAD, bytes(4)))[0]
    inode = str(os.fstat(s if isinstance(s, int) else s.fileno()).st_ino)
    rows = [row.split() for row in open("/proc/thread-self/net/tcp")]
    return unread - next(int(row[4].split(":")[1], 16) for row in rows if row[9] == inode)


def need_ring(count):
    print(f"bytes unread in the ring: {count}")
    if int(count) == 0 and not PLAIN:
        raise NotSetUp("the ring carried nothing")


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


def run(case, hosts=1, vms=2):
    if sys.argv[1:2] == ["role"]:
        sys.exit(vars(sys.modules["__main__"])[sys.argv[2]](*json.loads(sys.argv[3])))
    try:
        lab("up", "--hosts", hosts, "--vms", vms)
    except (OSError, subprocess.SubprocessError) as error:
        print("could not set up:", error)
        sys.exit(2)
    try:
        result = case()
    except Exception as error:
        print("could not set up:", repr(error))
        result = 2
    finally:
        lab("down")
        for child in children:
            child.kill(), child.wait()
    sys.exit(result)
