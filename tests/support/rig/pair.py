"""Programs in a lab's VMs that run the lines which a script gives them. `plain` puts them on plain TCP.

Those lines may use every module that is imported here.
"""

import ctypes
import errno
import fcntl
import json
import mmap
import os
import select
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import termios
import threading
import time

from rig.commands import NEARWIRE as NW, SCRIPT, nw, spawn
from rig.lab import conclude_in_lab, in_vm
from rig.verdict import CONTROL, PLAIN, Missed, NotSetUp, call_witness


class End:
    """A program in a VM. It runs the lines that it is given, and answers with the value of the last."""

    def __init__(self, vm, launcher=()):
        """`launcher` runs outside Nearwire, and gets the rest of the command as its arguments."""
        back_under_nearwire = [NW, "run", "--"] * (bool(launcher) and not PLAIN)
        self.p = spawn(*in_vm(vm, PLAIN or launcher), *launcher, *back_under_nearwire, sys.executable, "-u", SCRIPT, "role")

    def tell(self, code):
        self.p.stdin.write(json.dumps(code).encode() + b"\n")

    def is_silent(self, seconds):
        return not select.select([self.p.stdout], [], [], seconds)[0]

    def hear(self):
        if self.is_silent(20) or not (line := self.p.stdout.readline()):
            raise NotSetUp("a program did not answer")
        return json.loads(line)

    def __call__(self, code):
        self.tell(code)
        return self.hear()

    def kill(self):
        self.p.kill()
        self.p.wait()


def connect(a, b, vm="vm1", rounds=None, port=0):
    """Gives both a connection `c` that has carried so many exchanges, or else 300, and is then on rings."""
    port = b(f"l = socket.create_server(('', {port}))\nl.getsockname()[1]")
    a("c = socket.create_connection((%r, %d))\n0" % (nw("lab", "addr", vm), port))
    b("c = l.accept()[0]; l.close()\n0")
    if rounds is None:
        warm_onto_rings(a, b, longest_pause=2)
    else:
        warm(a, b, rounds)


def warm_onto_rings(a, b, longest_pause=0.1):
    """Makes 300 exchanges. The last 50 come slowly for as long as a busy machine holds the agent up."""
    data_segments = "c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[152:].hex()"
    warm(a, b, 250)
    for left in reversed(range(50)):
        before = a(data_segments)
        warm(a, b, 1)
        if PLAIN or a(data_segments) == before:
            warm(a, b, left)
            return PLAIN or call_witness()  # while the programs' own counts are there
        time.sleep(0.1 if left >= 25 else longest_pause)
    raise NotSetUp(f"the connection did not reach rings:\n{nw('ss')}")


def warm(a, b, rounds=300):
    b.tell(f"for _ in range({rounds}): c.send(c.recv(1))\n0")
    a(f"for _ in range({rounds}): c.send(b'x'); c.recv(1); time.sleep(.0002)\n0")
    b.hear()


def has_ring_bytes(end):
    """For a connection whose peer has just written: the kernel must have none of those bytes."""
    inode = end("os.fstat(c.fileno()).st_ino")
    row = next(row for row in map(str.split, open(f"/proc/{end.p.pid}/net/tcp")) if row[9] == str(inode))
    return int(row[4].split(":")[1], 16) == 0 or PLAIN


def need_ring_bytes(end):
    """The agent recalls them after a second, which a busy machine can let pass."""
    if not has_ring_bytes(end):
        raise Missed("the bytes are not in a ring")


def load_library(end, source):
    """Gives the program the functions of some C, as `library`."""
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{folder}/c.so"], input=source.encode(), check=True)
        end(f"library = ctypes.CDLL('{folder}/c.so')\n0")


def outcome(call):
    try:
        r = call()
    except OSError as e:
        return errno.errorcode[e.errno]
    return (len(r) or "EOF") if isinstance(r, bytes) else r


def background(call):
    r = []
    t = threading.Thread(target=lambda: r.append(outcome(call)), daemon=True)
    t.start()
    return lambda seconds=3: (t.join(seconds), r[0] if r else "BLOCKED")[1]


def slow_page():
    """Returns a page whose first use waits until the descriptor that comes with it is closed."""
    userfaultfd, api, register = 323, 0xC018AA3F, 0xC020AA00
    page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE)
    pager = ctypes.CDLL(None).syscall(userfaultfd, os.O_CLOEXEC)
    fcntl.ioctl(pager, api, struct.pack("3Q", 0xAA, 0, 0))
    fcntl.ioctl(pager, register, struct.pack("4Q", ctypes.addressof(ctypes.c_char.from_buffer(page)), 4096, 1, 0))
    return page, pager


def drain(c):
    while isinstance(r := outcome(lambda: c.recv(1 << 20)), int):
        pass
    return r


def fill(c):
    for _ in range(3):
        while outcome(lambda: c.send(bytes(65536), socket.MSG_DONTWAIT)) != "EAGAIN":
            pass
        time.sleep(0.1)


def obey():
    script = vars(sys.modules["__main__"])
    script |= globals() | script
    for line in sys.stdin:
        *lines, last = json.loads(line).split("\n")
        exec("\n".join(lines), script)
        print(json.dumps(outcome(lambda: eval(last, script))))
    os._exit(0)


def run(main, eager=False, options=()):
    """`main` returns whether the bug showed. `options` are those of `lab up`."""
    if "role" in sys.argv:
        obey()
    os.environ |= {"NEARWIRE_EAGER": "1"} if eager else {}
    conclude_in_lab(lambda: int(main()), 2, 2, *options)
