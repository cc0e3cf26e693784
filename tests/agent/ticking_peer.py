"""Usage: ticking_peer.py [ADDRESS COUNT PORT...]

Makes so many connections to each port, or accepts them on ports 7000 and 7001. Both ends send a numbered byte
on each every 10 ms, whether or not any arrives, and check the other's. A line of input is `rest`, `tick` or
anything else. The answer is a line of JSON, with each connection's ports, the time of its last byte and the
name of its error.
"""

import contextlib
import errno
import json
import resource
import selectors
import socket
import sys
import time

resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
selector, ends = selectors.DefaultSelector(), []


class End:
    def __init__(self, connection):
        self.connection, self.sent, self.received = connection, 0, 0
        ports = [connection.getsockname()[1], connection.getpeername()[1]]
        self.state = {"ports": ports, "heard": 0, "error": None}
        connection.setblocking(False)
        selector.register(connection, selectors.EVENT_READ, lambda: self.attempt(self.receive))
        ends.append(self)

    def attempt(self, call):
        try:
            self.state["error"] or call()
        except BlockingIOError:
            pass
        except OSError as error:
            self.state["error"] = errno.errorcode[error.errno]
            selector.unregister(self.connection)

    def send(self):
        self.sent += self.connection.send(bytes([self.sent % 251]))

    def receive(self):
        data = self.connection.recv(4096)
        assert data, "the stream has ended"
        assert data == bytes((self.received + each) % 251 for each in range(len(data)))
        self.received += len(data)
        self.state["heard"] = time.monotonic()


def accept_all(listener):
    with contextlib.suppress(BlockingIOError):
        while True:
            End(listener.accept()[0])


def answer():
    global is_ticking
    is_ticking = {"rest": False, "tick": True}.get(sys.stdin.readline().strip(), is_ticking)
    print(json.dumps([end.state for end in ends]), flush=True)


if sys.argv[1:]:
    for port in sys.argv[3:] * int(sys.argv[2]):
        End(socket.create_connection((sys.argv[1], port)))
else:
    for port in 7000, 7001:
        listener = socket.create_server(("", port), family=socket.AF_INET6, dualstack_ipv6=True, backlog=4096)
        listener.setblocking(False)
        selector.register(listener, selectors.EVENT_READ, lambda listener=listener: accept_all(listener))
selector.register(sys.stdin, selectors.EVENT_READ, answer)
print("ready", flush=True)
is_ticking, due = True, 0
while True:
    for key, _ in selector.select(0.01):
        key.data()
    if is_ticking and time.monotonic() >= due:
        due = time.monotonic() + 0.01
        for end in ends:
            end.attempt(end.send)
