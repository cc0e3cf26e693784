#!/usr/bin/python3
# Status: open
# Fault: While the agent of either host is frozen or cut off, a crash gives no error on a connection whose dead end had unread bytes, or was in a container or under QEMU.
# Harm: delay
# Rank: 45
# Why: Nothing is left of that end from which its host could make a reset.
# Needs: quiet
"""A VM crashes on bytes that its program has not read, while its host's agent is frozen. Its kernel aborts the socket,
and that reset goes nowhere. The partner gets its error only when the agent runs again.

`control`: the program has read all that was sent.
"""

import signal
import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, now, run, sh, told


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    server("S.update(l=socket.create_server(('', 7000)))")
    client("S.update(c=socket.create_connection(('10.0.0.2', 7000)))"), client("S['c'].send(b'x')")
    server(f"S['c'] = S['l'].accept()[0]\nS['c'].recv(1, {0 if CONTROL else 'socket.MSG_PEEK'})")
    client("block('c')"), time.sleep(0.3)
    two.signal(signal.SIGSTOP)
    sh(f"ip -n {two.ns} link set {server.link} nomaster")
    server.program.kill(), server.program.wait(), server.process.kill()
    crashed = now()
    time.sleep(2.5)
    two.signal(signal.SIGCONT)
    end = client("outcome('c', 10)")
    need(end is not None, "no error came at all")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
