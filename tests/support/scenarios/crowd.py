"""A server with many connections on rings, which both ends have in the list `C`."""

import json
import resource

from rig.pair import PLAIN, End, NotSetUp, nw

FORK = "os.waitpid(os.fork() or os._exit(0), 0)[1]"


def make_crowd(count):
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(count + 4000, most), most))
    client, server = End("vm0"), End("vm1")
    port = server("l = socket.create_server(('', 0), backlog=4096)\nl.getsockname()[1]")
    server.tell(f"C = [l.accept()[0] for _ in range({count})]\n0")
    client(f"C = [socket.create_connection(({nw('lab', 'addr', 'vm1')!r}, {port})) for _ in range({count})]\n0")
    server.hear()
    on_rings = False
    for _ in range(100):
        server.tell("for _ in range(3):\n for c in C: c.send(c.recv(1))\n0")
        client("for _ in range(3):\n for c in C: c.send(b'x')\n for c in C: c.recv(1)\n0")
        server.hear()
        if on_rings or PLAIN:
            return client, server
        on_rings = json.loads(nw("status", "--json"))["totals"]["shm_connections"] == count
    raise NotSetUp("not all connections are on rings")


def figure_of(end, name):
    return next(int(row.split()[1]) for row in open(f"/proc/{end.p.pid}/status") if row.startswith(name))


def all_have(end, data):
    return end(f"all(c.recv({len(data)}, socket.MSG_WAITALL) == {data!r} for c in C)")
