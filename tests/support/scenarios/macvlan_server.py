"""A server that is its VM's --pid has a macvlan link, so its own host cannot ping it. Its reader is outside Nearwire."""

from rig.hosts import Host, Vm, need, sh

SIZE = 200_000
CONNECT = """def read():
    count = 0
    while data := S['c'].recv(65536): count += len(data)
    return count
S['c'] = socket.socket(); S['c'].setsockopt(1, 8, 4096); S['c'].connect(('10.0.0.2', 7000))
"""


class Download:
    def __init__(self):
        one, two = Host(1, peers=()), Host(2, start=False)
        sh(f"ip -n {one.ns} address add 10.0.0.254/24 dev hub0")
        self.reader, self.server = reader, server = Vm("reader", two, "10.0.0.1"), Vm("server", one)
        server.sh("ip link delete eth0")
        sh(f"ip -n {one.ns} link add eth0 link hub0 netns {server.ns} type macvlan mode bridge")
        server.sh("sysctl -q net.ipv6.conf.eth0.disable_ipv6=1"), server.sh("ip link set eth0 up"), server.gain("10.0.0.2")
        server.process = server.program
        server.add()
        server("S.update(l=socket.create_server(('', 7000)))"), reader(CONNECT)
        server("S.update(c=S['l'].accept()[0])")

    def send(self):
        self.server(f"S['c'].setsockopt(1, 32, 1 << 20) or S['c'].sendall(bytes({SIZE}))")

    def end_server(self):
        self.server.program.stdin.close()
        need(self.server.program.wait() == 0, "the server failed")

    def read(self):
        self.reader("background('c', read)")

    def is_whole(self):
        got = (self.reader("outcome('c', 30)") or [None])[0]
        print(f"expected: {SIZE} bytes; came: {got}")
        return got == SIZE
