#!/usr/bin/python3
"""Records how a fleet of joined labs forms and takes faults, with checked traffic, and judges the records.

Give every machine the same `run` command. After the start, a tenth of the VMs are replaced each minute, all
agents restart, and a host crashes. Then, in the time of --linger, cut the machines into halves and destroy
the last by other means. Give the other machines' records to `judge`.
"""

import argparse
import collections
import contextlib
import gzip
import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from datetime import datetime
from pathlib import Path
from statistics import median

sys.path.insert(0, str(Path(__file__).parents[2] / "tools/lab"))

from fleet_faults import Links  # noqa: E402
from fleet_lab import add_options, wait_until  # noqa: E402

PROMISE = 2
PEERS = 6  # of each VM
LIFETIME, LEAST_CUT = 600, 5  # seconds
# Seconds after the start.
TRAFFIC, CHURN, RESTART, CRASH, LINGER = 25, 40, 100, 120, 130


def address_of(network, number):
    return f"10.{network}.{number // 250}.{number % 250 + 1}"


class Machine:
    def __init__(self, given, events):
        self.given, self.events, self.nearwire = given, events, given.prefix / "bin/nearwire"
        self.folder = Path("/run/nearwire/labs", os.environ.get("NEARWIRE_LAB", "default"))
        self.hosts = list(range(given.machine * given.hosts, (given.machine + 1) * given.hosts))
        self.runs, self.deaths, self.samples, self.crashed_hosts, self.turn = {}, {}, [], {}, threading.Lock()
        self.is_over = threading.Event()

    def lab(self, *words):
        return subprocess.check_output([self.nearwire, "lab", *map(str, words)])

    def ask(self, host, command):
        with contextlib.suppress(OSError, ValueError), socket.socket(socket.AF_UNIX) as agent:
            agent.settimeout(1)
            agent.connect(str(self.folder / f"hosts/host{host}/control.sock"))
            agent.sendall(json.dumps({"version": 1, "command": command}).encode() + b"\n")
            return json.loads(agent.makefile().readline()).get("result", {})
        return {}

    def sample(self):
        """The time, the fewest hosts that an agent reaches, each agent's packets, and the machine's CPU."""
        while not self.is_over.wait(0.25):
            fleets = [self.ask(host, "fleet") for host in self.hosts if host not in self.crashed_hosts]
            packets = [each.get("datagrams_sent", 0) + each.get("datagrams_received", 0)
                       + 2 * each.get("echoes_sent", 0) for each in fleets]
            ticks = [int(count) for count in Path("/proc/stat").read_text().split()[1:8]]
            self.samples.append((time.time(), min(each.get("reachable_hosts", 0) for each in fleets), packets,
                                 (sum(ticks) - ticks[3] - ticks[4]) / os.sysconf("SC_CLK_TCK")))

    def boot(self, vm):
        self.runs[vm] = f"{vm}#{len(self.deaths)}"
        everyone = range(len(self.given.machines) * self.given.hosts * self.given.vms)
        peers = [address_of(1, other) for other in random.sample(everyone, PEERS + 1) if other != vm]
        subprocess.Popen([self.nearwire, "lab", "exec", f"vm{vm}", "--", sys.executable,
                          Path(__file__).with_name("witnessed.py"), self.events, self.runs[vm], *peers],
                         stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def crash(self, name, vms):
        began = time.time()
        died = json.loads(self.lab("crash", name, "--json"))["at_ns"] / 1e9
        self.deaths |= {self.runs.pop(vm): (began, died) for vm in vms}
        return died

    def churn(self):
        while not self.is_over.wait(random.expovariate(len(self.runs) / LIFETIME)):
            with self.turn:
                vm = random.choice(list(self.runs))
                self.crash(f"vm{vm}", [vm])
                time.sleep(random.choice([0, 2.5]))
                self.lab("start", f"vm{vm}")
                self.boot(vm)

    def play(self):
        given = self.given
        seeds = ",".join(f"{address_of(2, machine * given.hosts)}:7946" for machine in range(3)
                         if machine < len(given.machines))
        wait_until(given.start)
        threading.Thread(target=self.sample, daemon=True).start()
        self.lab("up", f"--hosts={given.hosts}", f"--vms={given.vms}", f"--mtu={given.mtu}", "--machines",
                 ",".join(given.machines), f"--machine={given.machine}", f"--key-file={given.key_file}",
                 *(f"--set={each}" for each in [f"fleet.peers={seeds}", *given.set]))
        time.sleep(max(0, given.start + TRAFFIC - time.time()))
        for vm in range(self.hosts[0] * given.vms, (self.hosts[-1] + 1) * given.vms):
            self.boot(vm)
        wait_until(given.start + CHURN)
        if given.machine != len(given.machines) - 1:  # whose record is lost
            threading.Thread(target=self.churn, daemon=True).start()
        wait_until(given.start + RESTART - 5)
        workers = [self.ask(host, "status")["worker_pid"] for host in self.hosts]
        wait_until(given.start + RESTART)
        for worker in workers:
            os.kill(worker, signal.SIGKILL)
        wait_until(given.start + CRASH)
        if given.machine == 0:
            with self.turn:
                host = self.hosts[-1]
                vms = [vm for vm in self.runs if vm // given.vms == host]
                self.crashed_hosts[host] = self.crash(f"host{host}", vms)
        time.sleep(given.start + LINGER + given.linger - time.time())
        self.is_over.set()

    def connections(self):
        """How many ended in order, and the others, each with its run, its peer's, its times and its end."""
        offset, opened, ended = time.time() - time.monotonic(), {}, 0
        for event in map(json.loads, self.events.read_text().rpartition("\n")[0].splitlines()):
            if event["event"] == "open":
                opened[event["name"]] = [event["run"], event["peer"], event["at"] + offset, None, "open"]
            elif event["event"] == "end" and event["how"] == "bye":
                del opened[event["name"]]
                ended += 1
            elif event["event"] == "end" and event["name"] in opened:
                opened[event["name"]][3:] = event["at"] + offset, event["how"]
        return ended, list(opened.values())

    def logs(self):
        """Each event's host, time and name, and the peer of a verdict."""
        for host in self.hosts:
            for line in (self.folder / f"logs/host{host}.log").read_text().splitlines():
                event = json.loads(line) if line.startswith("{") else {"event": "host_returned"}
                if event["event"] != "host_returned":
                    at = round(datetime.fromisoformat(event["time"]).timestamp(), 3)
                    yield host, at, event["event"], event["event"] == "host_silent" and event["peer"]


def run(given):
    links = Links(given.machines, given.machine)
    links.start()
    with tempfile.NamedTemporaryFile() as events:
        machine = Machine(given, Path(events.name))
        try:
            machine.play()
            with machine.turn, gzip.open(given.record, "wt") as record:
                ended, connections = machine.connections()
                json.dump({"machine": given.machine, "machines": len(given.machines), "hosts": given.hosts,
                           "vms": given.vms, "start": given.start, "end": time.time(), "ended": ended,
                           "connections": connections, "deaths": machine.deaths, "logs": list(machine.logs()),
                           "crashed_hosts": machine.crashed_hosts, "samples": machine.samples,
                           "gaps": links.gaps, "last_answered": links.last_answered, "clocks": links.clocks},
                          record)
            time.sleep(PROMISE + 1)  # until the others have theirs
        finally:
            machine.lab("down")


def spread(delays):
    late = sum(delay > PROMISE for delay in delays)
    return f"{len(delays)}, half by {median(delays):.2f} s, all by {max(delays):.2f} s, {late} late"


class Judge:
    def __init__(self, records):
        self.records, first = records, records[0]
        self.start, self.hosts, self.vms = first["start"], first["hosts"], first["vms"]
        self.size, self.end = first["machines"] * self.hosts, min(each["end"] for each in records) - 1
        self.deaths = {run: times for each in records for run, times in each["deaths"].items()}
        self.crashed = {int(host): at for each in records for host, at in each["crashed_hosts"].items()}
        self.lost = {machine: max(each["last_answered"][str(machine)] for each in records) / 1e9
                     for machine in set(range(first["machines"])) - {each["machine"] for each in records}}
        self.gaps = collections.defaultdict(list)
        for each in records:
            for peer, begin, end in each["gaps"]:
                self.gaps[each["machine"], peer].append((begin / 1e9, end / 1e9))
        self.phases = {"the start": self.start, "the churn": self.start + CHURN,
                       "the restart": self.start + RESTART, "the crash": self.start + CRASH}
        # It is the longest gap of most of the links that it crosses.
        longest = [max(self.gaps[each["machine"], peer] or [(0, 0)], key=lambda span: span[1] - span[0])
                   for each in records for peer in range(first["machines"])]
        cuts = [span for span in longest if span[1] - span[0] > LEAST_CUT]
        self.cut = tuple(map(median, zip(*cuts)))
        self.phases |= dict(zip(["the cut", "the healing"], self.cut))
        self.phases |= {"the loss": at for at in self.lost.values()}
        self.other_gaps = [span for some in self.gaps.values() for span in some if not self.is_cut(*span)]
        errors = [error + trip / 2 for each in records for trip, error in each["clocks"].values()]
        print(f"The clocks agree within {max(errors, default=0):.0f} ms.")

    def is_cut(self, begin, end):
        return bool(self.cut) and begin < self.cut[0] + PROMISE and end > self.cut[1] - PROMISE

    def phase_at(self, moment):
        return max((at, name) for name, at in self.phases.items() if at <= max(moment, self.start))[1]

    def silence(self, machine, host, since, until):
        """What parted the machine from that host meanwhile, and when."""
        if host in self.crashed and self.crashed[host] < until:
            return "the crashed host", self.crashed[host]
        if self.lost.get(host // self.hosts, until) < until:
            return "the lost machine", self.lost[host // self.hosts]
        gaps = [(begin, end) for begin, end in self.gaps[machine, host // self.hosts]
                if end - begin > 1 and begin < until and since < end]
        if any(self.is_cut(*gap) for gap in gaps):
            return "the cut", self.cut[0]
        return ("a gap", gaps[-1][0]) if gaps else (None, None)

    def print_phases(self):
        """Packets are the mean agent's, but for the answers to others' pings."""
        times = sorted(self.phases.values()) + [self.end]
        for name, began in self.phases.items():
            end, packets, cores, whole = times[times.index(began) + 1], collections.Counter(), 0, began
            size = self.size - sum(at < end for at in self.crashed.values())
            size -= self.hosts * sum(at < end for at in self.lost.values())
            for record in self.records:
                for (_, _, before, used), (at, reached, after, busy) in zip(record["samples"],
                                                                            record["samples"][1:]):
                    if began <= at < end:
                        packets[int(at - began)] += sum(max(0, new - old) for old, new in zip(before, after))
                        cores += (busy - used) / (end - began) / len(self.records)
                        whole = max(whole, at) if reached < size else whole
            rates = [packets[second] // self.hosts // len(self.records) for second in range(int(end - began))]
            gaps = [last - first for first, last in self.other_gaps if began <= first < end]
            print(f"From {name}: {len(gaps)} gaps in links, of up to {max(gaps, default=0):.1f} s, "
                  f"the last agent short of {size} hosts at {whole - began:.1f} s, "
                  f"{cores:.2f} cores a machine, and packets in each second:", *rates[:20])

    def print_logs(self):
        # An earlier lab with the same key may have left datagrams from more hosts in a queue.
        numbers = {f"{address_of(2, host)}:7946": host for host in range(2 * self.size)}
        events, verdicts = collections.defaultdict(list), collections.defaultdict(list)
        for record in self.records:
            for _, at, event, peer in (each for each in record["logs"] if each[1] < self.end):
                cause, since = self.silence(record["machine"], numbers[peer], at - 1, at) if peer else (0, 0)
                if cause:
                    verdicts[cause].append(at - since)
                elif peer or event.startswith(("agent", "fleet", "worker")):
                    name = "FALSE VERDICT" if peer else event
                    events[self.phase_at(at), name].append(at - self.phases[self.phase_at(at)])
        for (phase, event), times in sorted(events.items()):
            print(f"{event} after {phase}: {len(times)}, from {min(times):.2f} to {max(times):.2f} s")
        for cause, delays in verdicts.items():
            print(f"Verdicts for {cause}: {spread(delays)}")

    def print_connections(self):
        counts, delays = collections.Counter(), collections.defaultdict(list)
        for record in self.records:
            counts["whole"] += record["ended"]
            for own, peer, opened, ended, how in record["connections"]:
                ended, own_end = ended or float("inf"), min(self.deaths.get(own, [self.end])[0], self.end)
                host = int(peer.partition("#")[0]) // self.vms
                cause, since = self.silence(record["machine"], host, opened, min(ended, own_end))
                began, died = self.deaths.get(peer, (float("inf"),) * 2)
                if began < min(ended, own_end) and (cause in (None, "a gap") or died < since):
                    cause, since = f"a VM's crash after {self.phase_at(died)}", died
                if ended < own_end and how in ("EOF", "wrong bytes", "stray bytes"):
                    counts[how.upper()] += 1
                elif not cause:
                    counts[f"FALSE RESET after {self.phase_at(ended)}" if ended < own_end else "kept"] += 1
                elif cause == "a gap":
                    counts["reset after a gap" if ended < own_end else "kept"] += 1
                elif ended < own_end:
                    delays[cause].append(ended - since)
                elif since + PROMISE < own_end:
                    counts["kept through the cut" if cause == "the cut" else f"NO ERROR for {cause}"] += 1
        print("Connections' ends:", dict(counts), "and", len(self.deaths), "deaths")
        for cause, some in delays.items():
            print(f"Errors for {cause}: {spread(some)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    running = commands.add_parser("run")
    add_options(running)
    running.add_argument("--hosts", type=int, default=16, help="on each machine")
    running.add_argument("--vms", type=int, default=4, help="on each host")
    running.add_argument("--set", action="append", default=[], help="a setting for the agents")
    running.add_argument("--linger", type=int, default=60, help=f"seconds, from {LINGER} s after the start")
    running.add_argument("--record", type=Path, required=True)
    commands.add_parser("judge").add_argument("records", type=Path, nargs="+")
    given = parser.parse_args()
    if given.command == "run":
        return run(given)
    judge = Judge([json.load(gzip.open(path)) for path in given.records])
    judge.print_phases(), judge.print_logs(), judge.print_connections()


if __name__ == "__main__":
    main()
