#!/usr/bin/python3
# Status: fixed
"""A server becomes a daemon with a request unread, while packets to it are dropped. The daemon answers and half-closes.
The client must read the answer and an end of file, and the daemon gets the request once the loss is over.
If the daemon is killed in place of its half-close, the client must read a reset behind the answer.
"""

from rig.commands import run as run_command
from rig.lab import in_vm
from rig.pair import End, connect, need_ring_bytes, run

DROP = "table ip cut { chain input { type filter hook input priority 0; iifname eth0 meta l4proto tcp drop; }; }"


def nft(words):
    run_command(*in_vm("vm1", True), "nft", words)


def is_wrong(is_killed):
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    client("c.send(b'request')"), need_ring_bytes(server)
    nft(DROP)
    server("os.fork() and os._exit(0)\n0"), server.p.wait()
    server("c.send(b'answer')")
    server.tell("os.kill(os.getpid(), signal.SIGKILL)") if is_killed else server("c.shutdown(socket.SHUT_WR)")
    came = client("time.sleep(0.3)\n[outcome(lambda: c.recv(9)) for _ in range(2)]")
    nft("delete table ip cut")
    print(f"if the daemon {'is killed' if is_killed else 'half-closes'}, the client reads", came)
    return came != [6, "ECONNRESET"] if is_killed else (came, server("c.recv(9)")) != ([6, "EOF"], 7)


run(lambda: any([is_wrong(False), is_wrong(True)]))
