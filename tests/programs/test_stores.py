"""Redis, memcached and PostgreSQL."""

import itertools
import signal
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
    primary = Redis(lab, SERVER, folder, "--repl-diskless-sync-delay", 0)
    primary.ask("debug", "populate", 20000, "old", 200)
    replica = Redis(lab, "vm2", folder, "--replicaof", lab.addr(SERVER), PORT)
    wait_until(lambda: replica.info()["master_link_status"] == "up", "the first synchronisation")

    def step():
        assert primary.ask("bgsave") == "Background saving started"
        lab.run(CLIENT, "redis-benchmark", *primary.where, "-q", "-c", 4, "-n", 10000, "-r", 5000,
                "set", "new:__rand_int__", "__rand_int__" + "x" * 1000)
        wait_until(lambda: primary.info()["rdb_bgsave_in_progress"] == "0", "the save")
        assert primary.info()["rdb_last_bgsave_status"] == "ok"

    endure(lab, step, vms=(CLIENT, SERVER, replica.vm))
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

    endure(lab, step)
    assert "LOG:  could not" not in server.output()
    server.send_signal(signal.SIGINT)  # A clean stop, which frees its System V and POSIX shared memory.
    server.finish()
