"""An epoll server does something harmless while its agent is frozen and a request is unread in its ring."""

from rig.pair import CONTROL, End, NotSetUp, connect, need_ring_bytes, nw


def loses_request(*deeds):
    """The server runs those lines. It has the set `e`, with the connection `c` and a listener `l`."""
    server, client = End("vm0"), End("vm1")
    connect(client, server, "vm0")
    server("e, l = select.epoll(), socket.create_server(('', 0)); e.register(l); e.register(c, select.EPOLLIN)\ne.poll(0)")
    client("c.send(b'request')"), need_ring_bytes(server)
    CONTROL or nw("lab", "pause", "host0")
    for deed in deeds:
        server(f"{deed}\n0")
    came = [server(code) for code in ("e.poll(5) == [(c.fileno(), select.EPOLLIN)]", "c.recv(99)", "c.send(b'reply')")]
    print("the server's wait, read and write gave", came)
    if came[1] == "EOF":
        raise NotSetUp("that is a worse bug than this one")
    return came != [True, 7, 5] or client("c.recv(99)") != 5
