#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A server, which is its VM's --pid, writes 2 MB, closes and exits with 0. Its namespace stays, and its
kernel is delivering the rest to a client that reads steadily. After 1 s the agent resets the client, which
loses the bytes that TCP delivers.

`control`: the VM is registered without --pid.
"""

from rig.hosts import CONTROL, Host, Vm, need, now, run, told


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2")
    server.process = server.program
    server.add(pid=not CONTROL)
    server("S.update(l=socket.create_server(('', 7000)))")
    client("S.update(c=socket.create_connection(('10.0.0.2', 7000)))")
    client(
        "def slow():\n    n = 0\n    try:\n        while d := S['c'].recv(16384): n += len(d); time.sleep(0.02)\n    except OSError as e: return f'{n} bytes and {name_of(e)}'\n    return f'{n} bytes and EOF'\nbackground('c', slow)"
    )
    server("c = S['l'].accept()[0]; c.sendall(bytes(2000000)); c.close()\n")
    server.program.stdin.close()
    need(server.program.wait() == 0, "the server failed")
    ended = now()
    end = client("outcome('c', 15)")
    print("expected: 2000000 bytes and EOF; came:", told(end, ended))
    return bool(end) and end[0] == "2000000 bytes and EOF"


run(case)
