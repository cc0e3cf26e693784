#!/usr/bin/python3
"""Takes a fleet of one loaded host a machine through a whole job, and records where each machine's time goes.

Give every machine the same command, and then give fleet_table.py what they all printed. Each path gets a new
lab and the same phases, which begin by the clock. VMs cannot leave their machine, so each machine also has an
empty host for them to migrate to. It needs perf, and bpftool for sockmap.
"""

import argparse
import json
import os
import random
import signal
import socket
import subprocess
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from fleet_lab import Lab, add_options, joined_lab
from fleet_load import FIRST_PORT, VMS, cpu_seconds
from fleet_meters import (CORES, TICK, Pings, all_threads, core_seconds, profiled, ran_seconds, read_profile,
                          spent_since, traffic)

Record = dict[str, Any]

GATEWAYS = VMS // 10
BUSIEST_MIDDLE = GATEWAYS + VMS // 5
ON_RINGS = 0.9  # of a tick's bytes between VMs of one host
SPEEDS = ("requests", "calls", "local_calls", "bytes")
FAULTS = ("wrong", "errors", "failed_calls", "failed_requests")
TIME_AWAY = 1  # seconds, for a VM that migrates
PHASES = {
    "up": "build the lab, until every agent reaches every other",
    "connect": "start the services, until all their connections are made",
    "rings": "begin the load at --rate, until the local bytes go by rings",
    "steady": "go on at --rate",
    "work": "answer --requests on each host, with --concurrency in flight",
    "peak": "keep --concurrency in flight",
    "rest": "keep --rate, with no migration",
    "storm": "keep --rate, with --storm migrations a minute",
    "migration": "move a busy VM of every host away and back, until it is on rings again",
    "crash": "crash the host of --doomed under the last phase's load, until its partners have their errors",
    "loss": "the same, but something outside destroys that machine",
    "down": "take the lab down"}
# These paths would go on sharing memory between hosts after a migration.
FIXED_PATHS = ("sockmap", "bare")


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


@contextmanager
def sockmap(lab: Lab, prefix: Path) -> Iterator[None]:
    with tempfile.TemporaryDirectory() as pins:
        subprocess.run(["mount", "-t", "bpf", "bpf", pins], check=True)
        try:
            keys = (vm["address"].replace(".", " ") for vm in lab.listed["vms"])
            subprocess.run(["bpftool", "batch", "file", "-"], check=True, text=True, input="\n".join([
                f"prog loadall {prefix}/bpf/sockmap.bpf.o {pins}/code pinmaps {pins}/maps",
                f"prog attach pinned {pins}/code/redirect msg_verdict pinned {pins}/maps/sockets",
                *(f"map update pinned {pins}/maps/hosts key {key} value 0 0 0 0" for key in keys),
                f"cgroup attach {lab.listed['cgroup']} sock_ops pinned {pins}/code/enrol\n"]),
                stdout=subprocess.DEVNULL)
            yield
        finally:
            subprocess.run(["umount", pins], check=True)


def give_cpu_groups(cgroup: Path, services: dict[str, int], stack: ExitStack) -> None:
    """Gives each VM a scheduling group, as tools/bench/cpu_groups.hpp does."""
    older = Path("/sys/fs/cgroup/cpu")
    if not (older / "cpu.shares").exists():
        (cgroup / "cgroup.subtree_control").write_text("+cpu")
        return
    for group in (older / cgroup.name, *(older / cgroup.name / vm for vm in services)):
        group.mkdir(exist_ok=True)
        stack.callback(group.rmdir)
    for vm, process in services.items():
        (older / cgroup.name / vm / "cgroup.procs").write_text(str(process))


class Turn:
    """One path's job on this machine. Each phase is the method of that name."""

    def __init__(self, given: argparse.Namespace, number: int, pings: Pings) -> None:
        self.given, self.number, self.pings = given, number, pings
        self.path = given.paths[number]
        self.seed = given.start + given.paths[:number].count(self.path)
        self.stack = ExitStack()
        self.services: list[subprocess.Popen[str]] = []
        self.owners = {os.getpid(): "driver"}
        self.agents: list[Path] = []
        self.moves: list[Record] = []
        self.movers: list[threading.Timer] = []
        self.complaints: list[tuple[float, str]] = []
        self.phases: list[Record] = []

    def run_phase(self, name: str, start: float, seconds: float) -> None:
        """The last two ticks are for the slower meters, and only their faults are counted."""
        self.start, self.end = start, start + seconds - 2 * TICK
        self.counts: Counter[str] = Counter()
        self.latencies: Counter[int] = Counter()
        sleep_until(start - TICK / 8)
        threads = all_threads()
        self.hear(self.services)
        self.counts = Counter({fault: self.counts[fault] for fault in FAULTS})
        self.latencies.clear()
        before = self.meters()
        sleep_until(start)
        self.phase: Record = {"name": name, "start": start, "late": time.time() - start, "ticks": []}
        self.phases.append(self.phase)
        getattr(self, name)()
        while time.time() < self.end - TICK / 2:
            self.tick()
        after = self.meters()
        self.hear(self.services)
        self.phase |= self.counts
        self.phase |= {meter: after[meter] - before.get(meter, 0) for meter in after}
        self.phase |= {"threads": spent_since(threads),
                       "latency_ns": list(self.latencies.items()),
                       "trips": [round(trip, 5) for sent, trip in self.pings.trips if sent >= start]}
        if self.path == "nearwire" and self.agents:
            self.phase["status"] = {name: value for name, value in self.status().items() if "vm" not in name}

    def meters(self) -> Record:
        return {"seconds": time.time(), "agent_cpu": sum(map(cpu_seconds, self.agents)), **core_seconds(),
                "ran": ran_seconds(), **traffic(service.pid for service in self.services)}

    def tell(self, line: str, services: list[subprocess.Popen[str]]) -> None:
        for service in services:
            print(line, file=service.stdin)

    def hear(self, services: list[subprocess.Popen[str]]) -> Counter[int]:
        latencies: Counter[int] = Counter()
        self.tell("report", services)
        for service in services:
            assert service.stdout
            report = json.loads(service.stdout.readline())
            self.counts.update({name: report[name] for name in (*SPEEDS, *FAULTS)})
            latencies.update(dict(report["latency_ns"]))
        self.latencies.update(latencies)
        return latencies

    def tick(self) -> None:
        sleep_until(self.start + ((time.time() - self.start) // TICK + 1) * TICK)
        slowest = max(self.hear(self.services[:GATEWAYS]), default=0)
        self.phase["ticks"].append([round(time.time() - self.start, 3), self.counts["requests"],
                                    slowest // 1000, round(core_seconds()["stolen"], 2)])

    def finish(self, name: str = "done") -> None:
        self.phase[name] = time.time() - self.start

    def status(self) -> Record:
        hosts = self.lab.ask("status", "--json")["hosts"]
        return dict(next(host for host in hosts if host["host"] == self.home))

    def await_rings(self, totals_of: Callable[[Record], Record]) -> None:
        before = totals_of(self.status())
        while time.time() < self.end - TICK:
            self.tick()
            moment, after = time.time() - self.start, totals_of(self.status())
            rings, tcp = (after[name] - before[name] for name in ("shm_bytes", "local_tcp_bytes"))
            self.phase.setdefault("on_rings", []).append(round(rings / max(1, rings + tcp), 3))
            if rings > ON_RINGS * (rings + tcp):
                self.phase["done"] = moment
                return
            before = after

    def move_and_return(self, vm: str, time_away: float) -> None:
        for host, stay in ((self.spare, time_away), (self.home, 0)):
            began = time.time()
            move = subprocess.run([self.lab.command, "lab", "migrate", vm, host, "--json"], text=True,
                                  capture_output=True)
            report = {"failure": move.stderr} if move.returncode else json.loads(move.stdout)
            self.moves.append({"began": began, "took": time.time() - began, **report})
            time.sleep(stay)

    def load(self, line: str, migrations: float = 0) -> None:
        """`migrations` is for a minute and the whole fleet, and every machine draws the same ones."""
        self.tell(line, self.services[:GATEWAYS])
        draw, moment = random.Random(self.seed + len(self.phases)), self.start + 0.5
        while migrations and self.path not in FIXED_PATHS and moment < self.end - TIME_AWAY:
            machine, vm = draw.randrange(len(self.given.machines)), draw.choice(self.vms)
            if machine == self.given.machine:
                self.movers.append(threading.Timer(moment - time.time(), self.move_and_return,
                                                   (vm, TIME_AWAY)))
                self.movers[-1].start()
            moment += 2 * 60 / migrations

    def up(self) -> None:
        machines, agents = len(self.given.machines), self.path == "nearwire"
        options = [f"--set={setting}" for setting in self.given.set] if agents else ["--no-agents"]
        self.lab = self.stack.enter_context(
            joined_lab(self.given, machines, 2, VMS // 2, self.number, options))
        self.finish("built")
        self.home, self.spare = (host["name"] for host in self.lab.listed["hosts"])
        self.vms = [vm["name"] for vm in self.lab.listed["vms"]]
        self.lab.ask("lab", "evacuate", self.spare, "--json")
        self.lab.set_tcp("congestion_control", "reno")
        if self.path == "sockmap":
            self.stack.enter_context(sockmap(self.lab, self.given.prefix))
        self.finish("filled")
        self.agents = [Path(self.lab.listed["cgroup"], host) for host in (self.home, self.spare)]
        for agent in self.agents:
            self.owners |= {int(process): "agent" for process in (agent / "cgroup.procs").read_text().split()}
        while agents and self.status()["fleet"]["reachable_hosts"] < 2 * machines:
            if time.time() > self.end:
                return
            self.tick()
        self.finish()

    def connect(self) -> None:
        given, parts = self.given, self.given.prefix / "lib/nearwire"
        topology = self.stack.enter_context(tempfile.NamedTemporaryFile("w"))
        for index, vm in enumerate(self.lab.listed["fleet"]):
            print(vm["address"], index // VMS, FIRST_PORT, file=topology)
        topology.flush()
        program = [parts / "larkspur"]
        if self.path == "bare":
            memory = os.memfd_create("bare-queues")
            self.stack.callback(os.close, memory)
            os.ftruncate(memory, 1 << 50)
            program = [parts / "floor-larkspur", f"/proc/{os.getpid()}/fd/{memory}"]
        complaints, stderr = os.pipe()
        threading.Thread(target=self.note_complaints, args=[complaints], daemon=True).start()
        self.services = [
            subprocess.Popen([self.lab.command, "lab", "exec", *["--plain"] * (self.path != "nearwire"), vm,
                              "--", *program, "--control", f"--index={vm[2:]}", f"--seed={self.seed}",
                              f"--topology={topology.name}", f"--connections={given.connections}",
                              f"--local-share={given.local_share}", f"--mix={given.mix}",
                              f"--lifetime={given.lifetime}"],
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=stderr, text=True,
                             bufsize=1)
            for vm in self.vms]
        os.close(stderr)
        processes = [service.pid for service in self.services]
        self.owners |= dict.fromkeys(processes, "service")
        give_cpu_groups(Path(self.lab.listed["cgroup"]), dict(zip(self.vms, processes)), self.stack)
        self.stack.callback(self.end_services)
        self.finish("started")
        for service in self.services:
            assert service.stdout
            service.stdout.readline()
        self.finish()
        sleep_until(self.end - 2 * TICK)
        self.partners = self.count_partners()

    def end_services(self) -> None:
        services, self.services = self.services, []
        for service in services:
            service.kill()
        for service in services:
            service.wait()

    def note_complaints(self, pipe: int) -> None:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        with open(pipe) as lines:
            for line in lines:
                self.complaints.append((time.time(), line.strip()))

    def count_partners(self) -> int:
        """The open connections that this machine has with the doomed one."""
        doomed = {socket.inet_aton(vm["address"])[::-1].hex().upper()
                  for vm in self.lab.listed["fleet"][self.given.doomed * VMS:][:VMS]}
        rows = (line.split(maxsplit=4) for service in self.services
                for line in Path(f"/proc/{service.pid}/net/tcp").read_text().splitlines())
        return sum(row[2][:8] in doomed and row[3] == "01" for row in rows)

    def rings(self) -> None:
        self.load(f"rate {self.given.rate} 0")
        if self.path == "nearwire":
            self.await_rings(lambda status: dict(status["totals"]))

    def steady(self) -> None:
        self.load(f"rate {self.given.rate} 0", self.given.migrations)

    def rest(self) -> None:
        self.load(f"rate {self.given.rate} 0")

    def storm(self) -> None:
        self.load(f"rate {self.given.rate} 0", self.given.storm)

    def peak(self) -> None:
        self.load(f"concurrency {self.given.concurrency}", self.given.migrations)

    def work(self) -> None:
        self.peak()
        while self.counts["requests"] < self.given.requests and time.time() < self.end - TICK:
            self.tick()
        if self.counts["requests"] >= self.given.requests:
            self.finish()
        self.tell("concurrency 0", self.services[:GATEWAYS])

    def migration(self) -> None:
        self.rest()
        vm = self.vms[BUSIEST_MIDDLE]
        self.move_and_return(vm, 0)
        self.finish("moved")
        if self.path == "nearwire":
            self.await_rings(lambda status: dict(status["vm_totals"][vm]))

    def crash(self) -> None:
        if self.given.machine == self.given.doomed:
            self.agents = []
            services, self.services = self.services, []
            self.phase["crash"] = self.lab.ask("lab", "crash", self.home, "--json")["at_ns"]
            for service in services:
                service.wait()
        else:
            self.loss()

    def loss(self) -> None:
        while time.time() < self.end - 3 * TICK:
            self.tick()
        self.phase |= {"partners": self.partners, "partners_left": self.count_partners(),
                       "doomed_alive": self.pings.watched_alive}

    def down(self) -> None:
        for mover in self.movers:
            mover.join()
        if self.path == "nearwire":
            logs = Path("/run/nearwire/labs", self.lab.listed["lab"], "logs")
            self.phase["log"] = [line for log in logs.iterdir() for line in log.read_text().splitlines()
                                 if '"event":"vm_' not in line][-100:]
        self.agents = []
        self.stack.close()
        self.finish()


def give_up(*_: Any) -> None:
    raise TimeoutError("this turn has outlasted its time")


def run_turn(turn: Turn, start: float, profile: Path) -> tuple[Record, float]:
    """Returns its record and its end. A failure is recorded, so that the machine joins the next turn."""
    record: Record = {"path": turn.path, "turn": turn.number, "start": start}
    timetable = [(name, seconds) for name, seconds in turn.given.phases
                 if turn.path not in FIXED_PATHS or name not in ("migration", "storm", "crash", "loss")]
    end = start + sum(seconds for _, seconds in timetable)
    signal.alarm(int(end - time.time()) + 5)
    try:
        with profiled(profile), turn.stack:
            for name, seconds in timetable:
                turn.run_phase(name, start, seconds)
                start += seconds
    except (OSError, ValueError, subprocess.CalledProcessError) as error:
        record["failure"] = repr(error)
    signal.alarm(0)
    ended = turn.phases[-1]["start"] if "failure" not in record else time.time()
    return record | {"phases": turn.phases, "moves": turn.moves,
                     "complaints": [each for each in turn.complaints if each[0] < ended]}, end + 1


def phase_of(text: str) -> tuple[str, float]:
    name, seconds = text.split("=")
    if name not in PHASES:
        raise ValueError(name)
    return name, float(seconds)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="phases:\n" + "\n".join(f"  {name:<11}{text}" for name, text in PHASES.items()))
    add_options(parser)
    parser.set_defaults(local_share=0.85)
    parser.add_argument("--paths", nargs="+", choices=("tcp", "nearwire", *FIXED_PATHS), required=True,
                        help="one for each turn. The nth turns of all paths have the same seed")
    parser.add_argument("--phases", nargs="+", type=phase_of, required=True, metavar="NAME=SECONDS",
                        help="up and connect first, and down last")
    parser.add_argument("--connections", type=int, default=12000, help="of each host")
    parser.add_argument("--mix", default="typical", help="Larkspur's sizes of messages")
    parser.add_argument("--lifetime", type=float, default=0, help="of a connection, in seconds; 0: for ever")
    parser.add_argument("--rate", type=float, default=3000, help="requests a second on each host")
    parser.add_argument("--concurrency", type=int, default=512, help="requests in flight on each host")
    parser.add_argument("--requests", type=int, default=100_000, help="of each host")
    parser.add_argument("--migrations", type=float, default=10, help="a minute, in the whole fleet")
    parser.add_argument("--storm", type=float, default=600, help="likewise")
    parser.add_argument("--set", nargs="*", default=[], metavar="KEY=VALUE", help="for every agent")
    parser.add_argument("--doomed", type=int, default=1, help="the position of the machine that is to crash")
    given = parser.parse_args()

    signal.signal(signal.SIGALRM, give_up)
    pings = Pings(given.machines, given.machine, given.doomed)
    pings.start()
    processor = next(line for line in Path("/proc/cpuinfo").read_text().splitlines() if "model name" in line)
    machine = {"machine": given.machine, "cores": len(CORES), "processor": processor.split(": ")[1],
               "doomed": given.doomed, "requests": given.requests}
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        start, turns = given.start, []
        for number in range(len(given.paths)):
            turn = Turn(given, number, pings)
            record, start = run_turn(turn, start, Path(folder, str(number)))
            turns.append((record, turn.owners))
        for number, (record, owners) in enumerate(turns):
            profile = read_profile(Path(folder, str(number)), record["start"], owners)
            print(json.dumps(machine | record | {"profile": profile}, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
