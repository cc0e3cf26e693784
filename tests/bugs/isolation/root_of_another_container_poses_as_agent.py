#!/usr/bin/python3
# Status: fixed
"""While the agent is away, root in a container that shares a server's network listens at the agent's address. It has
no CAP_SYS_ADMIN. The server then executes a program with a request unread in its ring.

In the control, that listener is not root.
"""

import os
import signal

from rig.commands import expect, hear, spawn, tell, until
from rig.lab import in_vm
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.roles import agent_pid
from rig.verdict import need

LISTENER = """
import os, select, socket, stat
door = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET); door.bind("\\0nearwire-agent"); door.listen()
print("listening"); callers, connections = [], 0
while 0 not in (ready := select.select([0, door, *callers], [], [])[0]):
    for each in ready:
        if each is door: callers.append(door.accept()[0]); continue
        try:
            message, files, *_ = socket.recv_fds(each, 999, 8)
            sockets = [socket.socket(fileno=file) for file in files if stat.S_ISSOCK(os.fstat(file).st_mode)]
            connections += sum(s.family != socket.AF_UNIX for s in sockets)
            each.send(message) if message else callers.remove(each)
        except OSError: callers.remove(each)
print(connections)
"""


def main():
    server, client = End("vm0", ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]), End("vm1")
    connect(server, client)
    os.kill(agent_pid(), signal.SIGKILL)
    until(lambda: "@nearwire-agent" not in open(f"/proc/{server.p.pid}/net/unix").read(), 60, "the agent's end")
    client("c.send(b'request')"), need_ring_bytes(server), server("os.dup2(c.fileno(), 9)")
    powers = ["--reuid=nobody"] if CONTROL else ["--bounding-set=-sys_admin", "--inh-caps=-all"]
    listener = spawn(*in_vm("vm0", True), "setpriv", *powers, "/usr/bin/python3", "-uc", LISTENER)
    expect(listener, "listening")
    client.tell("c.recv(1)")  # With no agent, only a writer that is in a call recalls its bytes.
    server.tell("os.execv(sys.executable, [sys.executable, '-c', 'import os; assert os.read(9, 9) == b\"request\"'])")
    need(server.p.wait(120) == 0, "the request was not read")
    tell(listener)
    print("connections that the listener was sent:", count := hear(listener))
    return int(count) != 0


run(main)
