"""Runs a script's server() in vm0 and its client() in vm1, first on plain TCP and then under Nearwire."""

import errno
import os
import select
import socket
import subprocess
import sys
import threading
import time

from rig.commands import NEARWIRE as NW, SCRIPT, run as run_command
from rig.lab import conclude_in_lab, in_vm, lab
from rig.verdict import CONTROL, need
from rig.warming import SLOW_ROUNDS, rounds_onto_rings

PORT = 7000
if sys.argv[1:2] == ["end"]:
    SIDE, HOST = (socket.socket(fileno=int(word)) for word in sys.argv[3:5])
    ADDRESS, _TRIGGER, PLAIN = sys.argv[5], sys.argv[6] == "1", sys.argv[7] == "1"
else:
    SIDE = HOST = ADDRESS = _TRIGGER = PLAIN = None
LISTENER = socket.create_server(("", PORT)) if sys.argv[1:3] == ["end", "server"] else None


def attempt(call, *args):
    try:
        return call(*args)
    except OSError as error:
        return errno.errorcode.get(error.errno, "timeout")


def within(seconds, call, *args):
    result = ["HANG"]
    thread = threading.Thread(target=lambda: result.__setitem__(0, attempt(call, *args)), daemon=True)
    thread.start()
    thread.join(seconds)
    return result[0]


def meet():
    """Waits for the other end, outside the connection."""
    SIDE.send(b".")
    SIDE.recv(1)


def outside(*words):
    """Has the nearwire command run outside the VMs."""
    HOST.send("\0".join(map(str, words)).encode())
    return HOST.recv(65536).decode()


def exchange(s, first):
    (s.send(b"x"), s.recv(1)) if first else (s.recv(1), s.send(b"x"))


def chat(s, first, rounds=300):
    for index in range(rounds):
        exchange(s, first)
        if index % 30 == 0:
            time.sleep(0.005)


def warm(s, first):
    chat(s, first, 300 - SLOW_ROUNDS)
    for _ in rounds_onto_rings(s, SLOW_ROUNDS) if first else range(SLOW_ROUNDS):
        exchange(s, first)


def end(role):
    """A script may have a `dial` and a `warm` of its own."""
    script = vars(sys.modules["__main__"])
    meet()
    s = LISTENER.accept()[0] if LISTENER else script.get("dial", socket.create_connection)((ADDRESS, PORT))
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    script.get("warm", warm)(s, not LISTENER)
    if LISTENER and not PLAIN and " shm " not in outside("ss"):
        print("SETUP: the connection is not on rings")
    meet()
    result = script[role](s, _TRIGGER)
    if result is not None:
        print(result, flush=True)
    SIDE.settimeout(10)
    attempt(meet)
    os._exit(0)


def trial(plain, trigger):
    address = lab("addr", "vm0")
    sides, (host, theirs) = socket.socketpair(), socket.socketpair(type=socket.SOCK_DGRAM)
    ends = [
        subprocess.Popen(
            [
                *in_vm(f"vm{vm}", plain),
                sys.executable,
                SCRIPT,
                "end",
                role,
                str(sides[vm].fileno()),
                str(theirs.fileno()),
                address,
                str(int(trigger)),
                str(plain),
            ],
            pass_fds=[sides[vm].fileno(), theirs.fileno()],
            stdout=subprocess.PIPE,
            text=True,
        )
        for vm, role in enumerate(("server", "client"))
    ]
    for side in sides:
        side.close()
    limit = time.time() + 75
    while time.time() < limit and any(each.poll() is None for each in ends):
        if select.select([host], [], [], 0.05)[0]:
            host.send((run_command(NW, *host.recv(65536).decode().split("\0"), check=False).stdout or ".").encode()[:60000])
    for each in ends:
        each.kill()
    said = "; ".join(filter(None, (each.stdout.read().strip() for each in ends)))
    if any(each.wait() for each in ends) or "SETUP" in said:
        raise RuntimeError(f"an end failed: {said}")
    return said


def compare(is_right):
    expected, came = trial(1, not CONTROL), trial(0, not CONTROL)
    print(f"expected (plain TCP): {expected}\ncame (Nearwire):      {came}")
    need(is_right(expected), "plain TCP is not right")
    return not is_right(came)


def run(is_right):
    if sys.argv[1:2] == ["end"]:
        end(sys.argv[2])
    conclude_in_lab(lambda: compare(is_right), 2, 2)
