#!/usr/bin/python3
# Status: fixed
"""A program is stopped, paused or migrated in a blocking call. Meanwhile a signal comes, and so does what the call waits for.
On TCP the call gives EINTR. Here it takes the bytes first, so a handler that raises an exception drops them.

`control` sends no signal, and each call must then succeed.
"""

import ctypes
import errno
import select
import signal
import struct
import time

from rig.pair import CONTROL, End, connect, nw, run

libc = ctypes.CDLL(None, use_errno=True)
room = ctypes.create_string_buffer(1024)
SENDS = "c.send(b'x')"
DIALS = "d = socket.socket(); d.setblocking(False); d.connect_ex(({!r}, 7001))"
CALLS = [  # what comes first, the call, and what the peer does for it
    ("0", "libc.recv(c.fileno(), room, 9, 0)", SENDS),
    ("0", "libc.recv(c.fileno(), room, 1, socket.MSG_WAITALL)", SENDS),
    ("0", "poll(c.fileno())", SENDS),
    ("pipe = os.pipe()[0]", "poll(c.fileno(), pipe)", SENDS),
    ("e = select.epoll(); e.register(c, select.EPOLLIN)", "libc.epoll_wait(e.fileno(), room, 1, -1)", SENDS),
    ("l = socket.create_server(('', 7001))", "libc.accept(l.fileno(), 0, 0)", DIALS),
]


def poll(*descriptors):
    entries = b"".join(struct.pack("ihh", each, select.POLLIN, 0) for each in descriptors)
    return libc.poll(ctypes.create_string_buffer(entries), len(descriptors), -1)


def name_of(result):
    return "success" if result > 0 else errno.errorcode[ctypes.get_errno()]


def await_state(end, state):
    while open(f"/proc/{end.p.pid}/stat").read().rpartition(") ")[2][0] != state:
        time.sleep(0.001)


def await_lasting_sleep(end):
    """A call's first sleep is a short one."""
    def history():
        await_state(end, "S")
        return [line for line in open(f"/proc/{end.p.pid}/status") if "ctxt_switches" in line]

    while history() != (time.sleep(0.05) or history()):
        pass


def is_right(peer, way, preparation, call, answer):
    end, answer = End("vm0"), answer.format(nw("lab", "addr", "vm0"))
    connect(end, peer)
    end(f"signal.signal(signal.SIGALRM, lambda *_: 0)\n{preparation}\nprint(0)\nname_of({call})")
    await_lasting_sleep(end)
    if way == "stop":
        end.p.send_signal(signal.SIGSTOP)
        await_state(end, "T")
    else:
        nw("lab", "pause", "vm0")
    CONTROL or end.p.send_signal(signal.SIGALRM)
    time.sleep(0.3)
    peer(f"{answer}\n0")
    way == "migration" and nw("lab", "migrate", "vm0", "host1")
    end.p.send_signal(signal.SIGCONT) if way == "stop" else nw("lab", "resume", "vm0")
    print(f"after a {way}, {call} gave", came := end.hear())
    end.kill()
    way == "migration" and nw("lab", "migrate", "vm0", "host0")
    return came == ("success" if CONTROL else "EINTR")


def main():
    peer = End("vm1")
    calls = [each for each in CALLS if not (CONTROL and "epoll" in each[1])]  # any stop may end an epoll_wait
    return not all([is_right(peer, way, *each) for way in ("stop", "pause", "migration") for each in calls])


run(main)
