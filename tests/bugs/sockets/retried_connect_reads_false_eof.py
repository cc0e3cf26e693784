#!/usr/bin/python3
# Status: fixed
"""A client with a timeout starts before its server, and retries `connect` on the same socket until that works. Later the
server is killed with the client's bytes unread in a ring. The client reads a clean end of file, where TCP gives ECONNRESET.

The kernel answers the connect after a refused one with ECONNABORTED. connect_socket passes that to as_reported, which notes
Fact::kHasFailed. Nothing clears it, so fate_of_sent says kSafe for the whole life of the next connection.

`control` starts the server first.
"""
import errno
import time

from rig.pair import CONTROL, End, need_ring_bytes, nw, run, warm_onto_rings


def dial(c, address):
    errors = []
    while error := c.connect_ex(address):
        errors.append(errno.errorcode[error])
        time.sleep(0.2)
    return errors


def main():
    client, server = End("vm0"), End("vm1")
    client("c = socket.socket(); c.settimeout(10)\n0"), server("0")
    listen = "l = socket.create_server(('', 7000))\n0"
    if CONTROL:
        server(listen)
    client.tell(f"dial(c, ({nw('lab', 'addr', 'vm1')!r}, 7000))")
    if not CONTROL:
        time.sleep(1)
        server(listen)
    print("failed connects:", client.hear())
    server("c = l.accept()[0]\n0")
    warm_onto_rings(client, server)
    client("c.send(bytes(1000))")
    need_ring_bytes(server)
    server.kill()
    time.sleep(0.5)
    print("the read gave", result := client("c.recv(1)"))
    return result != "ECONNRESET"


run(main)
