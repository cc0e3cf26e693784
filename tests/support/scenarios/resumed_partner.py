"""A server migrates and is not announced, while its client is paused. The client then resumes."""

import time

from rig.hosts import CONTROL, Host, Vm, need

# The next request comes a second later.
LOSE_ARP_REQUEST = "socket.socket(2, 2).sendto(b'.', (S['c'].getpeername()[0], 9))"


def keeps_connections(*ways_to_resume):
    one, two = Host(1), Host(2)
    said = {}
    for n, resume in enumerate(ways_to_resume):
        client, server = Vm(f"client{n}", one, f"10.0.{n}.1").add(), Vm(f"server{n}", one, f"10.0.{n}.2").add()
        server("serve()")
        need(client(f"dial('c', '10.0.{n}.2')") == "ok", "no connection")
        one.nw(f"vm depart {server.name}")
        client.plug(False), server.move_link(two)
        old = server.process
        if CONTROL:
            server.new_process(), server.arrive()
        resume(client, old.kill)
        time.sleep(2)
        said[resume.__name__] = client("talk('c')")
    print("expected: ok each time; came:", said)
    return set(said.values()) == {"ok"}
