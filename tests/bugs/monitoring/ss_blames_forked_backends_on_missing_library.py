#!/usr/bin/python3
# Status: fixed
"""A server forks a process for each connection, as PostgreSQL does, and a client opens a pool of 100. After 100 requests on
each, most are still on TCP, and `ss` says that the server's processes are not under Nearwire. They are.

`control` serves each connection in a thread.
"""

from rig.pair import CONTROL, End, nw, run

SERVE = """def echo(c):
    while byte := c.recv(1): c.send(byte)
def serve(forks):
    for _ in range(100):
        c = l.accept()[0]
        if not forks: threading.Thread(target=echo, args=(c,), daemon=True).start(); continue
        if os.fork() == 0: echo(c); os._exit(0)
        c.close()
0"""


def main():
    client, server = End("vm0"), End("vm1")
    port = server("l = socket.create_server(('', 0))\nl.getsockname()[1]")
    server(SERVE), server.tell(f"serve({not CONTROL})")
    client(f"pool = [socket.create_connection(({nw('lab', 'addr', 'vm1')!r}, {port})) for _ in range(100)]\n0"), server.hear()
    for _ in range(100):
        client("for c in pool: c.send(b'x'); c.recv(1)\ntime.sleep(.005)\n0")
    rows = [row for row in nw("ss").splitlines() if row.startswith("vm1")]
    blamed = sum("not under Nearwire" in row for row in rows)
    print(f"of {len(rows)} connections, {sum(' shm ' in row for row in rows)} are on rings, and ss blames a missing library for {blamed}")
    return blamed > 0


run(main)
