"""A VM with many connections crashes, and one whose firewall drops stray packets takes its address at once."""

import time
from pathlib import Path

from rig.hosts import Host, Vm, need, sh
from scenarios.owners import STRAYS

ROOM = "import resource\nresource.setrlimit(resource.RLIMIT_NOFILE, ({0}, {0}))"
ACCEPT = """listener = socket.create_server(('', 7000), backlog={0})
background('accept', lambda: S.update((n, listener.accept()[0]) for n in range({0})))"""
DIAL = """poll = select.epoll()
for n in range({0}):
    S[n] = socket.create_connection(('10.0.0.2', 7000))
    S[n].send({1})
    poll.register(S[n], select.EPOLLIN | select.EPOLLONESHOT)
    if n % 1000 == 0: time.sleep(0.1)
def await_errors(left={0}):
    while left: left -= len(poll.poll())
    return 'the last error'
background('errors', await_errors)"""


def last_thread():
    return int(Path("/proc/loadavg").read_text().split()[-1])


def replace_server(count, greeting):
    """Returns the time of the crash, the outcome of the wait for all errors, and how many threads started meanwhile."""
    one, two = Host(1), Host(2)
    client, old, new = Vm("client", one, "10.0.0.1").add(), Vm("old", two, "10.0.0.2").add(), Vm("new", two)
    sh(f"ip -n {two.ns} link set {new.link} nomaster")
    new.sh(f"nft 'table inet wall {{ chain in {{ type filter hook input priority 0; {STRAYS} }}; }}'")
    new.gain("10.0.0.2"), new.sh(f"ip link set eth0 address {old.mac}")
    client(ROOM.format(count + 1000)), old(ROOM.format(count + 1000))
    old(ACCEPT.format(count)), client(DIAL.format(count, greeting))
    need(old("outcome('accept', 30)"), "no connections")
    time.sleep(1.5)
    before = last_thread()
    # The address is never vacant, so each connection has to be asked about.
    sh(f"ip -n {two.ns} link set {new.link} master hub0")
    crashed = old.crash()
    two.nw("vm remove old --crashed"), new.add()
    return crashed, client("outcome('errors', 30)"), last_thread() - before
