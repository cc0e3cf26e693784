"""A client in VM b with connections that its server has ended in each way, and more that the server ends on request.

LATE_ENDS in the environment names some of the optional ones.
"""

import os
import signal
import subprocess
from pathlib import Path

from rig.two_vms import PYTHON, A, Host, line, tell, verdict, within

# What the client must read on each: a count of bytes, and then two more results.
ENDS = {
    "abort": "4 ECONNRESET EOF",
    "long-abort": "9000 ECONNRESET EOF",
    "abort-that-was-read": "0 EOF EOF",
    "close": "4 EOF EOF",
    "long-close": "9000 EOF EOF",
    "late-abort": "4 ECONNRESET EOF",
}
OPTIONAL = {
    "late-abort-that-was-read": "0 EOF EOF",
    "late-finish": "4 EOF EOF",
    "late-shut-finish": "4 EOF EOF",
    "late-shut-abort": "4 ECONNRESET EOF",
    "late-kept": "4 EOF EOF",  # The client shuts it down after the restore, and the server then closes it.
}
ENDS |= {name: OPTIONAL[name] for name in os.environ.get("LATE_ENDS", "").split()}
SERVER = """import socket, struct, sys
door = socket.create_server(("", 7000)); print("up"); late = {}
def abort(c): c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)); c.close()
for name in sys.argv[1:]:
    c = door.accept()[0]; c.sendall(bytes(9000 if "long" in name else 4)); c.recv(1)
    if "close" in name: c.shutdown(socket.SHUT_WR), c.recv(1)
    late.update({name: c}) if "late" in name else abort(c)
input(); kept = late.pop("late-kept", None)
for name, c in late.items(): abort(c) if "abort" in name else c.close()
print("aborted"); kept and (kept.recv(1), kept.close()); input()"""
CLIENT = f"""import contextlib, errno, os, select, socket, sys, time
os.chdir(sys.argv[1]); held = []
def await_(c, event=0): events = select.poll(); events.register(c, event); events.poll()
def state(c): return c.getsockopt(6, socket.TCP_INFO, 1)[0]
def read(c):
    try: return len(c.recv(99999)) or "EOF"
    except OSError as error: return errno.errorcode[error.errno]
def read_all(c):
    count = 0
    while isinstance(came := read(c), int): count += came
    return f"{{count}} {{came}} {{read(c)}}"
for name in sys.argv[2:]:
    held.append(c := socket.create_connection(("{A}", 7000))); c.recv(9000 if "long" in name else 4, socket.MSG_PEEK | socket.MSG_WAITALL); c.send(b".")
    if "close" in name: await_(c, select.POLLRDHUP), c.send(b".")
    while "late" not in name and state(c) != 7: time.sleep(.01)
    if name == "abort-that-was-read": read_all(c)
    if "shut" in name: c.shutdown(socket.SHUT_WR)
named = dict(zip(sys.argv[2:], held))
os.mkdir("ended")
if c := named.get("late-abort-that-was-read"):
    while state(c) != 7: time.sleep(.1)
    read_all(c)
os.mkdir("taken")
while not os.path.exists("go"): time.sleep(.1)
if c := named.get("late-kept"):
    c.shutdown(socket.SHUT_WR)
    while state(c) != 7: time.sleep(.01)
os.symlink(",".join(map(read_all, held)), "read")"""

host = Host()
folder = host.folder
server = host.start("a", *PYTHON, SERVER, *ENDS, plain=True)
assert line(server, 120) == "up"
nothing = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.DEVNULL)
client = host.start("b", *PYTHON, CLIENT, folder, *ENDS, start_new_session=True, cwd="/", **nothing)
assert within(120, (folder / "ended").exists)


def abort_the_last():
    tell(server)
    assert line(server) == "aborted"
    assert within(120, (folder / "taken").exists)


def criu(words):
    images = folder / "images"
    images.mkdir(exist_ok=True)
    options = f"--tcp-established --network-lock nftables -D {images} -o log"
    host.inside("b", f"criu {words} {options} || (grep Error {images}/log >&2; false)")


def dump_and_restore():
    criu(f"dump -t {client.pid}")
    client.wait()
    criu("restore -d")


def move_unannounced(stops_agent):
    """The late ends come between a plain departure and a dump."""
    worker = int(Path(f"/proc/{host.agent.pid}/task/{host.agent.pid}/children").read_text().split()[0])
    host.nearwire("vm depart b")
    abort_the_last()
    agent = [host.agent.pid, worker] * stops_agent
    for pid in agent:
        os.kill(pid, signal.SIGSTOP)
    try:
        dump_and_restore()
    finally:
        for pid in reversed(agent):
            os.kill(pid, signal.SIGCONT)
    host.nearwire("vm arrive b")


def conclude():
    (folder / "go").touch()
    came = within(60, (folder / "read").is_symlink) and dict(zip(ENDS, os.readlink(folder / "read").split(",")))
    print(f"expected: {ENDS}\ncame:     {came}")
    verdict(came == ENDS)
