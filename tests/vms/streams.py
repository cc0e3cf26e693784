"""One connection between two VMs, checked byte by byte each way by tests/migration/stream_peer.cpp."""

import contextlib
import itertools
import time

from harness import TEST_BIN, wait_until
from machines import EAGER, PATIENCE

PORTS = itertools.count(7000)


def ask(end, *command):
    end.tell(" ".join(map(str, command)))
    return int(end.read_line())


class Stream:
    def __init__(self, listener, caller):
        port, program = next(PORTS), TEST_BIN / "stream_peer"
        where = listener.address, port, port
        self.ends = [listener.serve(port, program, "listen", *where, env=EAGER)]
        self.ends.append(caller.start(program, "connect", *where, env=EAGER))
        self._restored = []

    def note_restore(self, vm):
        """Its end will send its peer's whole window over TCP before it uses a ring again."""
        self._restored += [end for end in self.ends if end.vm is vm]

    def peer_of(self, end):
        return self.ends[1 - self.ends.index(end)]

    def settle(self):
        """Waits until all that has been sent has arrived."""
        for end in self.ends:
            ask(self.peer_of(end), "await", ask(end, "send", 0))

    def _sends_on_ring(self, end, count):
        """The VM's agent counts twice a second, and nothing else in the VM may be writing."""

        def counts():
            totals = end.vm.host.totals(end.vm)
            return totals["shm_bytes"], totals["tcp_bytes"]

        before = counts()
        ask(end, "send", count)
        wait_until(lambda: sum(counts()) >= sum(before) + count, "the bytes to be counted", PATIENCE)
        return counts() == (before[0] + count, before[1])

    def _has_ring(self, end):
        """Nobody counts for a process that has no session yet.

        The first try may count earlier writes. The second has another size, or it could count the first.
        """
        is_paired = end.vm.host.totals(end.vm)["shm_connections"] > 0
        return is_paired and (self._sends_on_ring(end, 100) or self._sends_on_ring(end, 101))

    def await_rings(self):
        deadline = time.monotonic() + PATIENCE
        while True:
            for end in self.ends * 10:
                ask(self.peer_of(end), "await", ask(end, "send", 1))
            if all(map(self._has_ring, self.ends)):
                self._restored.clear()
                return self.settle()
            for end in self._restored:
                ask(self.peer_of(end), "await", ask(end, "send", 1 << 20))
            assert time.monotonic() < deadline, "the connection does not get rings"

    def leave_unread(self, reader, count):
        """Stops the reader, and puts so many bytes in its ring.

        A move's last change of the host's links can come late, and sends the next write over TCP.
        """
        line = f"grep -h State /proc/{reader.pid}/task/*/status | sort -u"
        stopped = "State:\tT (stopped)\n"
        for _ in range(3):
            self.await_rings()
            reader.signal("STOP")
            wait_until(lambda: reader.vm.run("sh", "-c", line, plain=True) == stopped, "SIGSTOP", PATIENCE)
            if self._sends_on_ring(self.peer_of(reader), count):
                return
            print("the write missed its ring", flush=True)
            reader.signal("CONT")
            self.settle()
        raise AssertionError("three writes have missed their ring")

    @contextlib.contextmanager
    def flowing(self):
        for end in self.ends:
            ask(end, "flow")
        yield
        for end in self.ends:
            ask(end, "join")
        self.settle()
