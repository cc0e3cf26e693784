"""An ordinary stateful firewall, which lets clients reach port 7000, and a request whose answer no ring holds."""

import contextlib
import os
import signal
import socket
import struct
import subprocess

from rig.lab import status
from rig.pair import need_ring_bytes, nw, warm

ANSWER = 1_500_000
RULES = "ct state established accept; tcp dport != 7000 drop;"


def flush_table():
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 12) as netfilter:
        netfilter.send(struct.pack("IHHII4x", 20, 0x102, 1, 0, 0))


@contextlib.contextmanager
def before_agent_hears():
    """A request goes by ring after a change only until its agent has heard of that."""
    agent = [status()["pid"], status()["worker_pid"]]
    try:
        for process in agent:
            os.kill(process, signal.SIGSTOP)
        yield
    finally:
        for process in reversed(agent):
            os.kill(process, signal.SIGCONT)


def table_for(hook):
    return f"table ip wall {{ chain in {{ type filter hook {hook} priority 0; {RULES} }}; }}"


def wall_in_vm(vm):
    nw("lab", "exec", "--plain", vm, "--", "nft", table_for("input"))


def wall_in_host(host):
    enter = ["nsenter", f"--net=/run/nearwire/labs/{os.environ['NEARWIRE_LAB']}/netns/fabric"]
    subprocess.run([*enter, *f"ip link set br-{host} type bridge nf_call_iptables 1".split()], check=True)
    subprocess.run([*enter, "nft", table_for("forward")], check=True)


def dial(client, server, vm):
    server("l = socket.create_server(('', 7000))\n0")
    client(f"c = dialled = socket.create_connection(({nw('lab', 'addr', vm)!r}, 7000))\n0")
    server("c = accepted = l.accept()[0]; l.close()\n0")
    warm(client, server)


def send_request(client, server, by_ring=True):
    server("c = accepted\n0"), client("dialled.send(b'?')")
    if by_ring:
        need_ring_bytes(server)


def start_answer(client, server):
    """The client's `answer` then waits for the answer's size."""
    server(f"background(lambda: accepted.recv(1) and accepted.sendall(bytes({ANSWER})))\n0")
    client(f"answer = background(lambda: dialled.recv({ANSWER}, socket.MSG_WAITALL))\n0")


def ask(client, server, by_ring=True):
    send_request(client, server, by_ring)
    start_answer(client, server)
