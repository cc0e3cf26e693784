"""For a connection whose end `b` is in an epoll set `e`."""

from rig.pair import has_ring_bytes, warm


def returns_to_rings(a, b):
    for _ in range(30):
        warm(a, b)
        a("c.send(b'x')")
        is_on_rings = b("len(e.poll(5))") and has_ring_bytes(b)
        b("c.recv(1)")
        if is_on_rings:
            return True
    return print("the connection stays on TCP")
