"""One case of test_tickets.py. It runs in a lab's cgroup, and makes namespaces of its own."""

import collections
import ctypes
import os
import select
import socket
import struct
import subprocess
import sys
import time

FORMAT = "6Q4H4B3I"
SIGN, LOOK, WITHDRAW = (struct.calcsize(FORMAT) + more for more in (1, 2, 3))
FIELDS = """cookie name peers_name peers_cookie peers_netns dialled_at port far_port peers_port peers_far_port
    has_dialled is_plain is_nonblocking has_unread buffer sent taken"""
Ticket = collections.namedtuple("Ticket", FIELDS)
SO_COOKIE, SO_NETNS_COOKIE, CLONE_NEWNET, WITHDRAWN = 57, 71, 0x40000000, 2**64 - 1
TRIES = 200
libc = ctypes.CDLL(None)


class Netns:
    def __init__(self):
        assert libc.unshare(CLONE_NEWNET) == 0
        self.file = os.open("/proc/self/ns/net", os.O_RDONLY)
        self.run("ip link set lo up")

    def enter(self):
        assert libc.setns(self.file, 0) == 0

    def run(self, commands):
        self.enter()
        subprocess.run(["sh", "-ec", commands], check=True)

    def socket(self, at=None, family=socket.AF_INET):
        self.enter()
        made = socket.socket(socket.AF_INET6 if at and ":" in at[0] else family)
        made.settimeout(20)
        made.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        if at:
            made.bind(at)
        return made

    def listen(self, at):
        made = self.socket(at)
        made.listen()
        return made


def link(one, ones_address, other, others_address):
    name = f"v{one.file}x{other.file}"
    one.run(f"ip link add {name} type veth peer name {name} netns /proc/{os.getpid()}/fd/{other.file}")
    for netns, address in (one, ones_address), (other, others_address):
        netns.run(f"ip addr add {address} dev {name} {'nodad' * (':' in address)}; ip link set {name} up")


def two():
    client, server = Netns(), Netns()
    link(client, "10.0.1.1/24", server, "10.0.1.2/24")
    return client, server


def routed():
    client, router, server = Netns(), Netns(), Netns()
    link(client, "10.0.1.1/24", router, "10.0.1.9/24")
    link(server, "10.0.2.2/24", router, "10.0.2.9/24")
    client.run("ip route add default via 10.0.1.9")
    server.run("ip route add default via 10.0.2.9")
    router.run("echo 1 > /proc/sys/net/ipv4/ip_forward")
    return client, router, server


def ask(end, question=SIGN):
    return Ticket(*struct.unpack(FORMAT, end.getsockopt(socket.SOL_SOCKET, SO_COOKIE, question)))


def connect(dialler, address, listener):
    ask(dialler), dialler.connect(address)
    return dialler, listener.accept()[0]


def netns_of(end):
    return struct.unpack("Q", end.getsockopt(socket.SOL_SOCKET, SO_NETNS_COOKIE, 8))[0]


def expect_pairs(pairs):
    for dialler, acceptor in pairs:
        for _ in range(2):
            one, other = ask(dialler), ask(acceptor)
            assert (one.peers_cookie, other.peers_cookie) == (other.cookie, one.cookie), (one, other)
            assert (one.peers_netns, other.peers_netns) == (netns_of(acceptor), netns_of(dialler))
            assert (one.has_dialled, other.has_dialled) == (1, 0)
            assert (one.peers_port, one.peers_far_port) == (other.port, other.far_port)
            assert other.port == acceptor.getsockname()[1] and other.far_port == acceptor.getpeername()[1]
            dialler.send(b"unread"), acceptor.send(b"read"), dialler.recv(4)


def expect_all_to_pair(client, address, listener):
    family = socket.AF_INET6 if ":" in address[0] else socket.AF_INET
    expect_pairs([connect(client.socket(family=family), address, listener) for _ in range(TRIES)])


def direct():
    client, server = two()
    expect_all_to_pair(client, ("10.0.1.2", 80), server.listen(("10.0.1.2", 80)))


def ipv6():
    client, server = Netns(), Netns()
    link(client, "fd00::1/64", server, "fd00::2/64")
    expect_all_to_pair(client, ("fd00::2", 80), server.listen(("::", 80)))


def mapped():
    client, server = two()
    expect_all_to_pair(client, ("10.0.1.2", 80), server.listen(("::", 80)))


def translated():
    client, router, server = routed()
    router.run("iptables -t nat -A PREROUTING -p tcp -d 10.96.0.1 -j DNAT --to 10.0.2.2:80")
    router.run("iptables -t nat -A POSTROUTING -p tcp -j MASQUERADE --random")
    expect_all_to_pair(client, ("10.96.0.1", 443), server.listen(("10.0.2.2", 80)))


def ipvs():
    client, router, server = routed()
    router.run("ip addr add 10.96.0.1/32 dev lo; ipvsadm -A -t 10.96.0.1:443 -s rr")
    router.run("ipvsadm -a -t 10.96.0.1:443 -r 10.0.2.2:80 -m")
    expect_all_to_pair(client, ("10.96.0.1", 443), server.listen(("10.0.2.2", 80)))


def proxied():
    """The two legs have the same addresses and ports."""
    legs = [(client, server.listen(("10.0.1.2", 80))) for client, server in (two(), two())]
    sources = [("10.0.1.1", 2000 + port) for port in range(TRIES)]
    expect_pairs([connect(own.socket(at), ("10.0.1.2", 80), far) for at in sources for own, far in legs])


def syn_cookies():
    client, server = two()
    server.run("echo 2 > /proc/sys/net/ipv4/tcp_syncookies")
    expect_all_to_pair(client, ("10.0.1.2", 80), server.listen(("10.0.1.2", 80)))


def deferred():
    client, server = two()
    listener = server.listen(("10.0.1.2", 80))
    listener.setsockopt(socket.SOL_TCP, socket.TCP_DEFER_ACCEPT, 600)

    def accept_after(seconds):
        dialler, began = client.socket(), time.monotonic()
        ask(dialler), dialler.connect(("10.0.1.2", 80))
        time.sleep(seconds)
        dialler.send(b"first")
        return dialler, listener.accept()[0], time.monotonic() - began

    assert [ask(end).peers_cookie for end in accept_after(1.1)[:2] * 2] == [0] * 4, "too late to be sure"
    while (soon := accept_after(0))[2] > 0.9:
        pass
    expect_pairs([soon[:2]])


def a_pair():
    client, server = two()
    return connect(client.socket(), ("10.0.1.2", 80), server.listen(("10.0.1.2", 80)))


def names():
    dialler, acceptor = a_pair()
    own = ask(dialler)
    assert own.name != 0 and own.peers_name == 0
    if os.fork() == 0:
        os._exit(0 if ask(acceptor).peers_name == own.name != ask(acceptor).name else 1)
    assert os.wait()[1] == 0
    childs = ask(acceptor, LOOK).name
    assert ask(dialler, LOOK).peers_name == 0
    assert ask(dialler).peers_name == childs != own.name
    ask(acceptor, WITHDRAW)
    assert ask(dialler).peers_name == WITHDRAWN
    acceptor.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    acceptor.close()
    assert select.select([dialler], [], [], 20)[0], "the reset arrives"
    assert ask(dialler).peers_cookie == 0


def unsigned():
    client, server = two()
    listener, dialler = server.listen(("10.0.1.2", 80)), client.socket()
    dialler.connect(("10.0.1.2", 80))
    acceptor = listener.accept()[0]
    assert len(acceptor.getsockopt(socket.SOL_SOCKET, SO_COOKIE, LOOK)) == 8, "it has no storage"
    assert [ask(end).peers_cookie for end in (dialler, acceptor) * 2] == [0] * 4
    dialler, acceptor = connect(client.socket(), ("10.0.1.2", 80), listener)
    assert ask(acceptor, LOOK).peers_cookie == ask(dialler).cookie


def counts():
    dialler, acceptor = a_pair()
    ask(acceptor)
    dialler.send(b"12345")
    acceptor.recv(2)
    assert (ask(dialler).sent, ask(dialler).taken, ask(dialler).has_unread) == (5, 0, 0)
    assert (ask(acceptor).sent, ask(acceptor).taken, ask(acceptor).has_unread) == (0, 2, 1)
    assert (ask(dialler).is_nonblocking, ask(acceptor).is_nonblocking) == (1, 0)
    assert ask(dialler).buffer == dialler.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)


def options():
    second, inq, peek_off, pacing, timestamp, timestamping = struct.pack("ll", 1, 0), 36, 42, 47, 29, 37
    at_socket_level = [(socket.SO_RCVTIMEO, second), (socket.SO_SNDTIMEO, second), (socket.SO_SNDBUF, 9000)]
    at_socket_level += [(socket.SO_LINGER, struct.pack("ii", 1, 3)), (socket.SO_RCVLOWAT, 2), (pacing, 9000)]
    at_socket_level += [(timestamp, 1), (timestamping, 8), (peek_off, 0)]
    at_tcp_level = [(socket.SOL_TCP, socket.TCP_NOTSENT_LOWAT, 9000), (socket.SOL_TCP, inq, 1)]
    for option in [(socket.SOL_SOCKET, *each) for each in at_socket_level] + at_tcp_level:
        dialler, acceptor = a_pair()
        ask(acceptor)
        dialler.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1)
        assert ask(dialler).is_plain
        try:
            dialler.setsockopt(*option)
        except OSError:
            assert option[1] == peek_off, "which TCP has since Linux 6.9"
        else:
            assert not ask(dialler).is_plain, option


def other_questions():
    dialler, _ = a_pair()
    for length in 8, 64, 68, 1024:
        assert len(dialler.getsockopt(socket.SOL_SOCKET, SO_COOKIE, length)) == 8
    value, length = ctypes.create_string_buffer(8192), ctypes.c_int(8192)
    question = dialler.fileno(), socket.SOL_SOCKET, socket.SO_TYPE
    assert libc.getsockopt(*question, value, ctypes.byref(length)) == 0
    assert length.value == 4 and value.raw[0] == socket.SOCK_STREAM
    os.setgroups(range(100))
    (one, _), peers_groups = socket.socketpair(), 59
    length.value = 200
    assert libc.getsockopt(one.fileno(), socket.SOL_SOCKET, peers_groups, value, ctypes.byref(length)) == -1
    assert length.value == 400, "ERANGE comes with the length that is needed"


if __name__ == "__main__":
    globals()[sys.argv[1]]()
