"""Programs whose sockets keep changing hands. soak_hands.py runs them and judges their records.

    hands.py RECORD SEED COUNT [ADDRESS]     COUNT processes that call ADDRESS, or else that answer

The caller sends a key, from which both ends know every byte and how the conversation ends. Each end appends
a line of JSON to RECORD as it begins, and one as it ends.

A socket whose bytes were handed back stays on TCP. So with $HANDS_LATE set, each connection makes only plain
calls until its last round, and changes hands while it is on rings. With $HANDS_HEIRS set, each is passed to a
worker while fresh, and the worker talks on beside an idle child, which may then take its place. Half of the
sockets have no keepalive.
"""

import contextlib
import errno
import fcntl
import hashlib
import json
import os
import random
import select
import signal
import socket
import struct
import subprocess
import sys
import termios
import time
import traceback

PORT = 7400
ENDINGS = ["shutdown", "close", "killed", "killed on unread bytes", "closed on unread bytes"]
KERNELS_TCP_INFO = 0x4E57  # Only Nearwire knows it. See protocol/wire/own_options.hpp.
TCP_BYTES_RECEIVED = struct.Struct("128xQ")  # in tcp_info
IS_LATE = "HANDS_LATE" in os.environ
HAS_HEIRS = "HANDS_HEIRS" in os.environ
dice = random.Random()


def scaled(source, most):
    return int(most ** source.random())


def length_of_rest():
    return dice.choice([0] * 12 + [0.001] * 6 + [0.02] * 3 + [0.1]) if dice.random() < 0.99 else 1.5


def gather(read, count):
    """Returns the bytes, and how the stream ended if it did."""
    got = bytearray()
    try:
        while len(got) < count:
            if not (more := read(count - len(got))):
                return bytes(got), "EOF"
            got += more
    except (ConnectionError, TimeoutError) as error:
        return bytes(got), errno.errorcode[error.errno]
    return bytes(got), ""


def by_recv(link, count):
    return gather(lambda left: link.recv(min(left, scaled(dice, 1 << 24) + 999)), count)


def by_waitall(link, count):
    return gather(lambda left: link.recv(left, socket.MSG_WAITALL), count)


def by_epoll(link, count):
    def read(left):
        while True:
            try:
                return link.recv(left, socket.MSG_DONTWAIT)
            except BlockingIOError:
                poller.poll()

    with select.epoll() as poller:
        poller.register(link, select.EPOLLIN | dice.choice([0, select.EPOLLET]))
        if dice.random() < 0.3:
            have_a_child()
        return gather(read, count)


def by_splice(link, count):
    source, sink = os.pipe()
    with open(source, "rb") as pipe, open(sink, "wb"):
        return gather(lambda left: pipe.read(os.splice(link.fileno(), sink, left)), count)


def in_child(work):
    source, sink = os.pipe()
    if (child := os.fork()) == 0:
        with open(sink, "wb") as pipe:
            got, end = work()
            pipe.write(end.encode() + b"\n" + got)
        os._exit(0)
    os.close(sink)
    with open(source, "rb") as pipe:
        end, got = pipe.read().split(b"\n", 1)
    report(os.waitpid(child, 0)[1])
    return got, end.decode()


def by_fork(link, count):
    return in_child(lambda: dice.choice([by_recv, by_epoll])(link, count))


def by_exec(link, count):
    environment = dice.choice([os.environ, {}])
    done = subprocess.run(["/usr/bin/head", f"-c{count}"], stdin=link, capture_output=True, env=environment)
    for number in (errno.ECONNRESET, errno.ECONNABORTED):
        if os.strerror(number).encode() in done.stderr:
            return done.stdout, errno.errorcode[number]
    return done.stdout, done.stderr.decode() or ("EOF" if len(done.stdout) < count else "")


def by_passing(link, count):
    one, other = socket.socketpair()
    with one, other:
        socket.send_fds(one, [b"x"], [link.fileno()])
        with socket.socket(fileno=socket.recv_fds(other, 1, 1)[1][0]) as copy:
            return by_recv(copy, count)


def have_a_child():
    if dice.random() < 0.5:
        subprocess.run(["/bin/true"])
    else:
        in_child(lambda: (time.sleep(length_of_rest()), (b"", ""))[1])


def kill_a_child(link):
    """It is killed at about the time that it takes the socket through exec, and reads nothing."""
    if (child := os.fork()) == 0:
        os.dup2(link.fileno(), 0)
        os.execv("/bin/sleep", ["sleep", "1000"])
    time.sleep(scaled(dice, 50) / 5000)
    os.kill(child, signal.SIGKILL)
    os.waitpid(child, 0)


def write_file(link, data):
    with open(os.memfd_create("hands"), "w+b") as file:
        file.write(data)
        file.flush()
        done = 0
        while done < len(data):
            done += os.sendfile(link.fileno(), file.fileno(), done, len(data) - done)


def write_pipe(link, data):
    source, sink = os.pipe()
    with open(source, "rb"), open(sink, "wb"):
        for start in range(0, len(data), 60000):
            left = os.write(sink, data[start:start + 60000])
            while left:
                left -= os.splice(source, link.fileno(), left)


def write_epoll(link, data):
    rest_of_it = memoryview(data)
    with select.epoll() as poller:
        poller.register(link, select.EPOLLIN)
        while rest_of_it:
            poller.modify(link, select.EPOLLOUT)
            poller.poll()
            try:
                rest_of_it = rest_of_it[link.send(rest_of_it, socket.MSG_DONTWAIT):]
            except BlockingIOError:
                pass
            poller.modify(link, select.EPOLLIN)


READERS = [by_recv] * 12 + [by_waitall, by_epoll, by_splice] * 4 + [by_fork, by_fork, by_exec, by_passing]
WRITERS = [socket.socket.sendall] * 3 + [write_file, write_pipe, write_epoll]
HAND_OVERS = [by_splice, by_fork, by_exec, by_passing]


def unread_in_ring(link):
    """Waits for something to read, and returns how many of the unread bytes the kernel does not have."""
    select.select([link], [], [])
    unread = struct.unpack("i", fcntl.ioctl(link, termios.FIONREAD, bytes(4)))[0]
    inode = str(os.fstat(link.fileno()).st_ino)
    with open("/proc/net/tcp") as table:
        queues = [row[4] for row in map(str.split, table) if row[9] == inode]
    return unread - int(queues[0].split(":")[1], 16) if queues else 0


class Over(Exception):
    """The conversation went otherwise than its key says."""


class End:
    def __init__(self, link, record, calls):
        self.link, self.record, self.calls = link, record, calls
        self.facts = {"calls": calls, "opened": time.time(), "read": 0, "key": None, "steps": []}
        self.facts |= {"waits": [], "rests": [], "first_hand_over": None}
        self.is_plain = False

    def note(self, **facts):
        os.write(self.record, json.dumps(self.facts | facts | {"at": time.time()}).encode() + b"\n")

    @contextlib.contextmanager
    def timed(self, kind):
        """Keeps the long ones among the end's "waits" or "rests"."""
        began = time.time()
        try:
            yield
        finally:
            if (ended := time.time()) - began > 1:
                self.facts[kind].append([began, ended])

    def asking(self):
        self.facts["asked"] = time.time()
        return self.timed("waits")

    def rest(self, seconds):
        with self.timed("rests"):
            time.sleep(seconds)

    def begin(self, step, count):
        if dice.random() < 0.05 and not self.is_plain:
            self.facts["steps"].append("have_a_child")
            with self.timed("waits"):
                have_a_child()
        self.rest(length_of_rest())
        if dice.random() < 0.02 and not self.is_plain:
            self.facts["steps"].append("kill_a_child")
            with self.timed("waits"):
                kill_a_child(self.link)
        self.facts["steps"] = self.facts["steps"][-7:] + [f"{step.__name__} {count}"]

    def send(self, data):
        writer = socket.socket.sendall if self.is_plain else dice.choice(WRITERS)
        self.begin(writer, len(data))
        with self.asking():
            writer(self.link, data)

    def expect(self, data, end="", reader=None):
        usual = [by_recv, by_waitall] if self.is_plain else HAND_OVERS if IS_LATE else READERS
        reader = reader or dice.choice(usual)
        self.begin(reader, len(data))
        with self.asking():
            if IS_LATE and data and reader in HAND_OVERS and self.facts["first_hand_over"] is None:
                self.facts["first_hand_over"] = [reader.__name__, unread_in_ring(self.link)]
            got, ended = reader(self.link, len(data) + (end != ""))
        self.facts["read"] += len(got)
        if not data.startswith(got):
            raise Over("wrong bytes")
        if ended != end or (len(got) < len(data) and end == "EOF"):
            raise Over(ended or "too many bytes")

    def chatter(self, times, rest=0):
        """Moves the connection to rings."""
        for _ in range(times):
            with self.asking():
                self.link.sendall(b".")
                if (heard := by_recv(self.link, 1)) != (b".", ""):
                    raise Over(heard[1] or "wrong bytes")
            self.facts["read"] += HAS_HEIRS  # whose one message is recalled as a rule
            if rest:
                time.sleep(rest)

    def talk_beside_idle_child(self, messages):
        """Returns in the parent or in the child, and the other ends."""
        self.is_plain = True
        self.chatter(20, 0.0005)
        gate, opener = os.pipe()
        fate = dice.choice(["goes on", "lingers", "exits", "is killed"])
        if child := os.fork():
            self.chatter(20, 0.0005)
            self.send(messages[self.calls])
            self.facts["first_hand_over"] = [f"parent {fate}", unread_in_ring(self.link)]
            self.rest(length_of_rest())
            if fate == "goes on":
                os.kill(child, signal.SIGKILL)
                os.waitpid(child, 0)
            else:
                os.write(opener, json.dumps(self.facts).encode())
                time.sleep(dice.uniform(0, 0.02) if fate == "lingers" else 0)
                os.kill(os.getpid(), signal.SIGKILL) if fate == "is killed" else os._exit(0)
        else:
            self.facts = json.loads(os.read(gate, 65536))
            self.rest(length_of_rest())
        os.close(gate)
        os.close(opener)
        self.is_plain = False
        self.expect(messages[not self.calls])

    def converse(self, key):
        self.facts["key"] = key.hex()
        script = random.Random(key)

        def draw(most):
            return hashlib.shake_128(script.randbytes(8)).digest(scaled(script, most))

        self.facts["ending"] = ending = script.choice(ENDINGS)
        self.note(outcome=None)
        if HAS_HEIRS:
            self.talk_beside_idle_child([draw(16 << 10), draw(16 << 10)])
        rounds = script.choice([0, 0, 1]) if HAS_HEIRS else 2 if IS_LATE else scaled(script, 30)
        for rounds_left in reversed(range(rounds)):
            # In half of the late conversations, the first hand-over is that of the ending.
            self.is_plain = IS_LATE and (rounds_left > 0 or script.random() < 0.5)
            self.chatter(script.choice([12 * IS_LATE, 12]))
            # Both write before either reads. Only one writes more than any buffer holds.
            messages = script.sample([draw(16 << 10), draw(6 << 20)], 2)
            self.send(messages[self.calls])
            self.expect(messages[not self.calls])
        self.is_plain = False
        leaves = script.random() < 0.5
        # The last message waits in a ring, at times for longer than its writer waits for an agent.
        last, delay = draw(16 << 10), script.choice([0, 0, 0, 0.01, 0.1, 1.5])
        with self.asking():
            if leaves != self.calls:
                self.link.sendall(last)
            elif not self.link.recv(1, socket.MSG_PEEK):
                raise Over("EOF")
        if leaves == self.calls:
            self.rest(delay)
        if "unread" in ending:
            self.end_on_unread_bytes(leaves == self.calls, ending)
        else:
            self.end_cleanly(leaves == self.calls, last, draw(1 << 20), ending)

    def end_cleanly(self, leaves, last, data, ending):
        if not leaves:
            return self.expect(data, "EOF", dice.choice(READERS + [by_fork, by_exec] * 4))
        self.expect(last)
        self.send(data)
        if ending == "shutdown":
            self.link.shutdown(socket.SHUT_WR)
            self.expect(b"", "EOF")
        self.leave(ending)

    def end_on_unread_bytes(self, leaves, ending):
        if not leaves:
            return self.expect(b"", "ECONNRESET", dice.choice(READERS + [by_fork, by_exec] * 4))
        self.begin(self.leave, 0)
        self.leave(ending)

    def leave(self, ending):
        if "killed" in ending:
            self.finish("as planned")
            os.kill(os.getpid(), signal.SIGKILL)

    def finish(self, outcome):
        try:
            info = self.link.getsockopt(socket.IPPROTO_TCP, KERNELS_TCP_INFO, TCP_BYTES_RECEIVED.size)
        except OSError:
            info = self.link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_BYTES_RECEIVED.size)
        self.note(outcome=outcome, read_from_kernel=TCP_BYTES_RECEIVED.unpack(info)[0])

    def run(self):
        # On plain TCP, a reset that is lost in a blackout is sent again only for a keepalive.
        self.facts["keepalive"] = dice.random() < 0.5 or "HANDS_PLAIN" in os.environ
        self.link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, self.facts["keepalive"])
        for name, value in {"KEEPIDLE": 4, "KEEPINTVL": 2, "KEEPCNT": 100, "NODELAY": 1}.items():
            self.link.setsockopt(socket.IPPROTO_TCP, getattr(socket, f"TCP_{name}"), value)
        try:
            if self.calls:
                self.link.sendall(key := dice.randbytes(8))
            elif len(key := by_recv(self.link, 8)[0]) < 8:
                return
            self.converse(key)
            self.finish("as planned")
        except Over as over:
            self.finish(str(over))
        except OSError as error:
            self.facts["where"] = traceback.format_exc()
            self.finish(errno.errorcode[error.errno])


def report(status):
    if status not in (0, signal.SIGKILL):
        print(f"a process ended with status {status:#x}", flush=True)


def pass_to_worker(link, record, calls):
    """Returns once the worker and its descendants have ended."""
    own, workers = socket.socketpair()
    if (worker := os.fork()) == 0:
        link.close()
        End(socket.socket(fileno=socket.recv_fds(workers, 1, 1)[1][0]), record, calls).run()
        os._exit(0)
    with own:
        with link, workers:
            socket.send_fds(own, [b"x"], [link.fileno()])
            time.sleep(length_of_rest() / 10)
        own.recv(1)
    report(os.waitpid(worker, 0)[1])
    dice.seed(dice.random())


def work(record, listener, address):
    while not address or not os.path.exists(sys.argv[1] + ".stop"):
        try:
            link = socket.create_connection((address, PORT)) if address else listener.accept()[0]
        except OSError:
            time.sleep(0.1)
            continue
        if HAS_HEIRS:
            pass_to_worker(link, record, bool(address))
            continue
        # At times a child takes the whole connection, as in a forking server.
        heir = os.fork() if dice.random() < 0.25 else None
        with link:
            if not heir:
                End(link, record, bool(address)).run()
        if heir == 0:
            os._exit(0)
        if heir:
            report(os.waitpid(heir, 0)[1])
            dice.seed(dice.random())


def main():
    record = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    dice.seed(sys.argv[2])
    address = sys.argv[4] if len(sys.argv) > 4 else None
    listener = None if address else socket.create_server(("", PORT))
    workers = 0
    while not address or not os.path.exists(sys.argv[1] + ".stop"):
        seed = dice.random()
        if os.fork() == 0:
            dice.seed(seed)
            work(record, listener, address)
            os._exit(0)
        if (workers := workers + 1) >= int(sys.argv[3]):
            report(os.wait()[1])
    time.sleep(1e6)


if __name__ == "__main__":
    main()
