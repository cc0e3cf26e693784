#!/usr/bin/python3
"""A VM with 4,000 connections that have carried no byte crashes. A VM whose firewall drops stray packets takes its
address at once. That one's agent is asked about each connection, and starts a thread for each question, which makes the
last error up to twice as late. The verdict rests on the number of threads, since the time depends on the machine.

`control`: each connection has carried a byte.
"""

import time
from pathlib import Path

from hosts import CONTROL, Host, Vm, need, run, sh, told
from owners import STRAYS

COUNT = 4000
ROOM = f"import resource\nresource.setrlimit(resource.RLIMIT_NOFILE, ({2 * COUNT}, {2 * COUNT}))"
ACCEPT = f"""listener = socket.create_server(('', 7000), backlog={COUNT})
background('accept', lambda: S.update((n, listener.accept()[0]) for n in range({COUNT})))"""
DIAL = f"""poll = select.epoll()
for n in range({COUNT}):
    S[n] = socket.create_connection(('10.0.0.2', 7000))
    {CONTROL} and S[n].send(b'x')
    poll.register(S[n], select.EPOLLIN | select.EPOLLONESHOT)
def await_errors(left={COUNT}):
    while left: left -= len(poll.poll())
    return 'the last error'
background('errors', await_errors)"""


def last_thread():
    return int(Path("/proc/loadavg").read_text().split()[-1])


def case():
    one, two = Host(1), Host(2)
    client, old, new = Vm("client", one, "10.0.0.1").add(), Vm("old", two, "10.0.0.2").add(), Vm("new", two)
    sh(f"ip -n {two.ns} link set {new.link} nomaster")
    new.sh(f"nft 'table inet wall {{ chain in {{ type filter hook input priority 0; {STRAYS} }}; }}'")
    new.gain("10.0.0.2"), new.sh(f"ip link set eth0 address {old.mac}")
    client(ROOM), old(ROOM), old(ACCEPT), client(DIAL)
    need(old("outcome('accept', 15)"), "no connections")
    time.sleep(1.5)
    before = last_thread()
    # The address is never vacant, so each connection has to be asked about.
    sh(f"ip -n {two.ns} link set {new.link} master hub0")
    crashed = old.crash()
    two.nw("vm remove old --crashed"), new.add()
    end = client("outcome('errors', 30)")
    threads = last_thread() - before
    print(f"expected: an error on each connection, and fewer than {COUNT} new threads")
    print(f"came:     {told(end, crashed)}, and {threads} new threads")
    return bool(end) and threads < COUNT


run(case)
