"""One connection, checked byte by byte in both directions, through 1,000 migrations at awkward moments.

STREAM_MIGRATIONS sets another count, and STREAM_SEED repeats a run's choices.
"""

import collections
import contextlib
import os
import random
import select
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import PIPE

from harness import TEST_BIN, wait_until

MIGRATIONS = int(os.environ.get("STREAM_MIGRATIONS", 1000))
PORT = 7000
UNREAD_BYTES = 256 * 1024


class End:
    """Remote control of a stream_peer, whose source lists the commands."""

    def __init__(self, vm, process):
        self.vm, self.process = vm, process

    def ask(self, *command):
        self.process.assert_running()
        print(*command, file=self.process.stdin, flush=True)
        return self.answer(command)

    def answer(self, question):
        assert select.select([self.process.stdout], [], [], 60)[0], f"{self.vm} is stuck in {question}"
        line = self.process.stdout.readline()
        assert line, f"{self.vm} ended in {question}: {self.process.output()}"
        return int(line)

    def stop(self):
        self.process.send_signal(signal.SIGSTOP)
        threads = list(Path(f"/proc/{self.process.pid}/task").glob("*/status"))
        wait_until(lambda: all("State:\tT" in thread.read_text() for thread in threads), "SIGSTOP to act")


class Stream:
    """Each scenario starts and ends with both VMs on one host, and nothing in flight."""

    def __init__(self, lab, seed):
        self.lab, self.random, self.migrations = lab, random.Random(seed), 0
        where = (lab.addr("vm0"), PORT, seed)
        pipes = {"stdin": PIPE, "stdout": PIPE}
        self.ends = [End("vm0", lab.serve("vm0", PORT, TEST_BIN / "stream_peer", "listen", *where, **pipes)),
                     End("vm1", lab.start("vm1", TEST_BIN / "stream_peer", "connect", *where, **pipes))]

    def under_load(self):
        with self._flowing():
            self._part()
            self._meet()

    def freeze_first(self):
        with self._flowing():
            self._part("--freeze-first")
            self._meet("--freeze-first")

    def away_and_straight_back(self):
        with self._flowing():
            home = self.lab.host_of["vm0"]
            leaver = self._part("--blackout-ms", 0)
            self._move(leaver.vm, home, "--blackout-ms", 0)

    def both_at_once(self):
        """To the same host or to different ones."""
        with self._flowing():
            hosts = [self._other_host() for _ in self.ends]
            with ThreadPoolExecutor() as threads:
                list(threads.map(self.lab.migrate, ("vm0", "vm1"), hosts))
            self.migrations += 2
            self.lab.verify()
            if hosts[0] != hosts[1]:
                self._meet()

    def unread_in_ring(self):
        writer, reader = wait_until(self._fill_ring_of_stopped_reader, "a ring to take the unread bytes")
        kernel_queue = self.lab.run(reader.vm, "ss", "-Htn", "state", "established", plain=True).stdout
        assert kernel_queue.split()[0] == "0", "the kernel holds some of the bytes"
        self._part(*self._either_order())
        writer.ask("send", 10_000)  # These take TCP, and must not overtake the ring's.
        self._finish_before_or_after_meeting(lambda: reader.process.send_signal(signal.SIGCONT))

    def frozen_mid_copy(self):
        writer, _ = self._idle_on_rings()
        writer.ask("stall", self.random.randrange(10_000, 60_000))
        self._part(*self._either_order())
        self._finish_before_or_after_meeting(lambda: writer.ask("join"))

    def close(self):
        """Returns the bytes sent in all, having checked that each end got its share and then end of file."""
        sent = self._drain()
        for end in self.ends:
            end.process.stdin.close()
        assert [end.answer("closing") for end in reversed(self.ends)] == sent
        for end in self.ends:
            end.process.finish()
        return sum(sent)

    @contextlib.contextmanager
    def _flowing(self):
        self._idle_on_rings()
        for end in self.ends:
            end.ask("flow")
        self.lab.wait_for_ring_traffic()
        yield
        for end in self.ends:
            end.ask("join")
        self._drain()

    def _finish_before_or_after_meeting(self, release):
        def finish():
            release()
            self._drain()

        for step in self.random.sample([finish, self._meet], 2):
            step()

    def _idle_on_rings(self):
        """Sends until each direction uses its ring, and returns the ends in a random order."""

        def on_ring(writer):
            carried = self._bytes_on_ring(writer, 1000)
            self._drain()
            return carried == 1000

        wait_until(lambda: all([on_ring(end) for end in self.ends]), "both directions to return to rings")
        return self.random.sample(self.ends, 2)

    def _fill_ring_of_stopped_reader(self):
        """Returns None if some bytes took TCP, as they may when the agent is slow to grant memory."""
        writer, reader = self._idle_on_rings()
        reader.stop()
        if self._bytes_on_ring(writer, UNREAD_BYTES) == UNREAD_BYTES:
            return writer, reader
        reader.process.send_signal(signal.SIGCONT)
        self._drain()

    def _bytes_on_ring(self, writer, size):
        before = self.lab.totals()["shm_bytes"]
        writer.ask("send", size)
        return self.lab.totals()["shm_bytes"] - before

    def _drain(self):
        sent = [end.ask("send", 0) for end in self.ends]
        for end, total in zip(reversed(self.ends), sent):
            end.ask("await", total)
        return sent

    def _either_order(self):
        return self.random.choice([[], ["--freeze-first"]])

    def _other_host(self):
        return self.random.choice([host for host in self.lab.hosts if host != self.lab.host_of["vm0"]])

    def _part(self, *flags):
        leaver = self.random.choice(self.ends)
        self._move(leaver.vm, self._other_host(), *flags)
        return leaver

    def _meet(self, *flags):
        mover, partner = self.random.sample(["vm0", "vm1"], 2)
        self._move(mover, self.lab.host_of[partner], *flags)

    def _move(self, vm, host, *flags):
        self.lab.migrate(vm, host, *flags)
        self.migrations += 1
        self.lab.verify()


def test_stream_is_exact_through_migrations(make_lab):
    seed = int(os.environ.get("STREAM_SEED", random.randrange(2**32)))
    print(f"STREAM_SEED={seed}")
    lab = make_lab(3, 2)
    stream = Stream(lab, seed)
    scenarios = [stream.under_load, stream.freeze_first, stream.away_and_straight_back, stream.both_at_once,
                 stream.unread_in_ring, stream.frozen_mid_copy]
    runs = collections.Counter()
    try:
        while stream.migrations < MIGRATIONS:
            for scenario in stream.random.sample(scenarios, len(scenarios)):
                scenario()
                runs[scenario.__name__] += 1
    finally:
        print(f"{stream.migrations} migrations: {dict(runs)}")
    sent = stream.close()
    totals = lab.totals()
    print(f"{sent} bytes checked, {totals['shm_bytes']} of them on rings")
    assert totals["shm_bytes"] + totals["tcp_bytes"] == sent
