#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""A flow keeps a queue of about 0.9 s in front of the partner's host, and a VM that was talking crashes. Its last
packets come long after its death, so the agent asks it, and waits for the queue once more.

`control`: the queue is empty.
"""

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, told

TALK = """
def chatter():
    c = l.accept()[0]
    c.setsockopt(6, socket.TCP_NODELAY, 1)
    while True: c.send(b'x'), time.sleep(0.2)
l = socket.create_server(('', 7000)); background('t', chatter)
"""
READ = """
def read():
    while S['c'].recv(100): pass
    return 'EOF'
S['c'] = socket.create_connection(('10.0.0.2', 7000)); background('c', read)
"""


def case():
    one, two, three = Host(1), Host(2), Host(3)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2").add()
    server(TALK), client(READ)
    one.keep_queue(client, Vm("bulk", three, "10.0.0.3").add(), 0 if CONTROL else 1.0)
    need(client("outcome('c', 0)") is None, "the connection ended before the crash")
    server.plug(False)
    crashed = server.crash()
    end = client("outcome('c', 6)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
