#!/usr/bin/python3
# Status: fixed
"""A server sends its last words and is killed, with or without bytes of its own unread. Its client's socket then
goes to another reader, in each of several ways. As on TCP, that must read the words, and then an end of file or a reset.
In `control` the server closes the connection first.
"""

import itertools

from rig.commands import until
from rig.pair import CONTROL, End, connect, need_ring_bytes, run

READ = """
def read(c):
    got = b''
    try:
        while more := c.recv(1 << 20): got += more
    except ConnectionResetError:
        return [got == words, 'ECONNRESET']
    return [got == words, 'EOF']
def cat(**options):
    done = subprocess.run('/bin/cat', stdin=c, capture_output=True, **options)
    return [done.stdout == words, 'ECONNRESET' if done.returncode else 'EOF']
def child(meanwhile):
    source, sink = os.pipe()
    os.fork() or (os.write(sink, json.dumps(read(c)).encode()), os._exit(0))
    meanwhile()
    return json.loads(os.read(source, 99))
def passed():
    one, other = socket.socketpair()
    socket.send_fds(one, [b'x'], [c.fileno()])
    return read(socket.socket(fileno=socket.recv_fds(other, 1, 1)[1][0]))
0"""
WAYS = "cat()", "cat(env={})", "cat(preexec_fn=int)", "child(c.close)", "child(os.wait)", "passed()"


def is_right(way, size, end):
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    client(READ)
    for each in (client, server):
        each(f"words = bytes(number % 251 for number in range({size}))\n0")
    if end == "ECONNRESET":
        client("c.send(b'unread')")
    server("c.sendall(words)")
    size > 10 or need_ring_bytes(client)
    CONTROL and server("c.close()")
    server.kill()
    until(lambda: " 01 " not in open(f"/proc/{client.p.pid}/net/tcp").read(), 20, "the connection's end")
    is_whole, came = client(way)
    print(f"{way} read {'all' if is_whole else 'NOT all'} of {size} bytes, and then {came}, where {end} is right")
    client.kill()
    return is_whole and came == end


run(lambda: not all([is_right(*case) for case in itertools.product(WAYS, (10, 40_000), ("EOF", "ECONNRESET"))]))
