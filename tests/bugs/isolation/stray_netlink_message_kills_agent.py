#!/usr/bin/python3
# Status: fixed
# Ringless: It needs only that the agent examines a connection.
"""root in one VM ends the host's agent with one 36-byte message.

The agent keeps netlink sockets inside each VM's network namespace, where the VM's root may send to them. It
takes whatever it reads there for the kernel's answer. Here vm0 sends its sock_diag socket an error message,
and then makes an ordinary connection. The worker exits, and all VMs of the host are without an agent until
the next has started. It can be repeated at will; this does it three times.

Control: the message is not sent.
"""

import contextlib
import socket
import struct
import time

from rig.roles import CONTROL, LAB, chat, hear, lab, run, start, status


def server():
    listener = socket.create_server(("", 7000))
    print("listening")
    while True:
        chat(listener.accept()[0], False).close()


def root_in_vm(host, sends):
    SOCK_DIAG, NLMSG_ERROR, EPERM = 4, 2, 1
    ports = [
        int(words[2])
        for words in map(str.split, list(open("/proc/net/netlink"))[1:])
        if int(words[1]) == SOCK_DIAG
    ]
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, SOCK_DIAG) as stray:
        for port in filter(None, ports if sends else []):
            with contextlib.suppress(ConnectionRefusedError):
                stray.sendto(struct.pack("IHHIIi16x", 36, NLMSG_ERROR, 0, 0, 0, -EPERM), (port, 0))
    chat(socket.create_connection((host, 7000)), True)
    print("done")


def main():
    assert hear(start(1, server)) == "listening"
    for _ in range(3):
        assert hear(start(0, root_in_vm, lab("addr", "vm1"), not CONTROL)) == "done"
        time.sleep(1)
    restarts = status()["restarts"]
    print(f"expected: 0 restarts of the agent\ncame: {restarts}")
    print(
        *[line for line in open(f"/run/nearwire/labs/{LAB}/logs/host0.log") if "agent_failed" in line][:1],
        end="",
    )
    return int(restarts != 0)


run(main, 1, 2)
