"""Redis, memcached and PostgreSQL."""

import contextlib
import itertools
import os
import re
import select
import signal
import socket
from pathlib import Path

from harness import wait_until
from ordeal import CLIENT, PORT, SERVER, endure, endure_checker

FOREVER = 2_000_000_000
AUDIT = "select count(*), sum(delta) = (select sum(abalance) from pgbench_accounts) from pgbench_history"


class Redis:
    def __init__(self, lab, vm, folder, *settings):
        self.lab, self.vm = lab, vm
        self.where = ("-h", lab.addr(vm), "-p", PORT)
        self.process = lab.serve(
            vm, PORT, "redis-server", "--port", PORT, "--protected-mode", "no", "--save", "",
            "--dir", folder, "--dbfilename", f"{vm}.rdb", "--enable-debug-command", "yes", *settings)

    def ask(self, *command):
        """Without Nearwire, so that the test's own questions don't count as traffic."""
        return self.lab.run(CLIENT, "redis-cli", *self.where, *command, plain=True).stdout.strip()

    def info(self):
        return dict(line.split(":", 1) for line in self.ask("info").splitlines() if ":" in line)


class Primary(Redis):
    """Counts what it sends its replica while a saving child holds the link too, which keeps that on TCP.

    How much that is depends only on how long the child waits for the disk and for a core.
    """

    def __init__(self, lab, folder):
        door = folder / "door"
        super().__init__(lab, SERVER, folder, "--repl-diskless-sync-delay", 0, "--unixsocket", door)
        self._door = socket.socket(socket.AF_UNIX)  # answers far sooner than redis-cli
        self._door.connect(str(door))
        self._answers = self._door.makefile("rb")
        self.sent_while_saving = 0

    def sent_to_replica(self):
        self._door.sendall(b"info stats\r\n")
        stats = self._answers.read(int(self._answers.readline()[1:]) + 2)
        return int(re.search(rb"total_net_repl_output_bytes:(\d+)", stats)[1])

    @contextlib.contextmanager
    def saving(self):
        """Starts a BGSAVE, and after the block waits for the end of its child."""
        before = self.sent_to_replica()
        assert self.ask("bgsave") == "Background saving started"
        yield
        pid = self.process.pid
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            with contextlib.suppress(ProcessLookupError), open(os.pidfd_open(int(child))) as end:
                assert select.select([end], [], [], 120)[0], "the save never ended"
        self.sent_while_saving += self.sent_to_replica() - before


def test_redis_with_benchmark(lab, folder):
    redis = Redis(lab, SERVER, folder)
    benchmark = ("redis-benchmark", *redis.where, "-q")
    load = lab.start(CLIENT, *benchmark, "-c", 20, "-n", FOREVER, "-d", 1024, "-t", "set")
    total = itertools.count(5000, 5000)

    def step():
        lab.run(CLIENT, *benchmark, "-c", 4, "-n", 5000, "incr", "counter")
        assert redis.ask("get", "counter") == str(next(total))
        load.assert_running()

    endure(lab, step)


def test_redis_with_replication_and_bgsave(make_lab, folder):
    lab = make_lab(2, 3)
    primary = Primary(lab, folder)
    primary.ask("debug", "populate", 20000, "old", 200)
    replica = Redis(lab, "vm2", folder, "--replicaof", lab.addr(SERVER), PORT)
    wait_until(lambda: replica.info()["master_link_status"] == "up", "the first synchronisation")
    primary.sent_while_saving = primary.sent_to_replica()  # a child made that snapshot too

    def step():
        with primary.saving():
            load = lab.start(CLIENT, "redis-benchmark", *primary.where, "-q", "-c", 4, "-n", 10000,
                             "-r", 5000, "set", "new:__rand_int__", "__rand_int__" + "x" * 1000)
        load.finish(timeout=120)
        wait_until(lambda: primary.info()["rdb_bgsave_in_progress"] == "0", "the save")
        assert primary.info()["rdb_last_bgsave_status"] == "ok"

    endure(lab, step, vms=(CLIENT, SERVER, replica.vm), share=0.97,
           bound_to_tcp=lambda: primary.sent_while_saving)
    assert primary.sent_while_saving < primary.sent_to_replica() / 2
    offset = int(primary.info()["master_repl_offset"])
    wait_until(lambda: int(replica.info()["slave_repl_offset"]) >= offset, "the replica to catch up")
    assert replica.ask("debug", "digest") == primary.ask("debug", "digest") != "0" * 40
    links = primary.info()
    assert (links["sync_full"], links["sync_partial_ok"]) == ("1", "0"), "the replica had to reconnect"


def test_memcached(lab):
    server = lab.serve(SERVER, PORT, "memcached", "--user=nobody", f"--port={PORT}", "--memory-limit=256")
    endure_checker(lab, "memcached", server)


def test_postgresql_with_pgbench(lab, folder):
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    owner = {"user": "postgres", "cwd": folder}
    data = folder / "data"
    lab.run(SERVER, programs / "initdb", "--no-sync", "--auth=trust", "--locale=C", data, **owner)
    (data / "pg_hba.conf").write_text("host all all all trust\n")
    server = lab.serve(SERVER, PORT, programs / "postgres", "-D", data, "-p", PORT, "-h", "*", "-k", folder,
                       "-c", "fsync=off", **owner)
    server.wait_for_output("ready to accept connections")
    env = {"PGHOST": lab.addr(SERVER), "PGPORT": str(PORT), "PGUSER": "postgres"}
    pgbench = programs / "pgbench"
    lab.run(CLIENT, pgbench, "--initialize", env=env)
    reader = lab.start(CLIENT, pgbench, "--select-only", "--no-vacuum", "-c", 1, "-t", FOREVER, env=env)
    total = itertools.count(800, 800)

    def step():
        lab.run(CLIENT, pgbench, "--no-vacuum", "-c", 4, "-j", 2, "-t", 200, env=env)
        assert lab.run(CLIENT, programs / "psql", "-XAtc", AUDIT, env=env).stdout == f"{next(total)}|t\n"
        reader.assert_running()

    # The tables were loaded in one burst of that size, which a new channel's pool has no room for.
    endure(lab, step, bound_to_tcp=lambda: 1_600_000)
    assert "LOG:  could not" not in server.output()
    server.send_signal(signal.SIGINT)  # A clean stop, which frees its System V and POSIX shared memory.
    server.finish()
