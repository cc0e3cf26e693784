#!/usr/bin/python3
"""Runs `nearwire lab chaos` across joined labs, while whole machines are cut off, paused or destroyed.

Give every machine the same `run` command, and cause the machines' faults by other means. Each machine pings
the others, outside the lab, to record what really happened to them and to the links. Gather the folders, give
them to `timeline`, and give its output and the folders to chaos-check.
"""

import argparse
import itertools
import json
import os
import select
import socket
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from fleet_lab import TARGET_RATE, add_options, joined_lab, wait_until

Line = dict[str, Any]

LINGER = 20  # seconds
MILLISECOND = 10**6
PING_INTERVAL = 50 * MILLISECOND
LEAST_GAP = 500 * MILLISECOND
LEAST_STALL = 250 * MILLISECOND
ECHO_REQUEST, ECHO_REPLY, CLOCK_REQUEST, CLOCK_REPLY, IP_HEADER = 8, 0, 13, 14, 20
DAY_MS = 86_400_000
PINGS_BETWEEN_CLOCK_READINGS = 20
SO_TIMESTAMPNS = 35
# A minute, on each machine.
FAULT_RATES = {"migration": 10, "vm-crash": 2, "vm-stop": 1, "program-kill": 2, "agent-kill": 1,
               "host-crash": 0, "agent-pause": 0, "partition": 0, "loss": 0, "pause": 0}


def icmp(kind: int, payload: bytes) -> bytes:
    checksum = -sum(struct.unpack(f"!{len(payload) // 2}H", payload), kind << 8) % 0xFFFF
    return struct.pack("!BBHI", kind, 0, checksum, 0) + payload


class Links(threading.Thread):
    """Notes each time in which another machine's kernel did not answer, although this one went on asking."""

    def __init__(self, machines: list[str], own: int) -> None:
        super().__init__(daemon=True)
        self.peers = {address: number for number, address in enumerate(machines) if number != own}
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.setblocking(False)
        self.heard: dict[int, int] = {}
        self.last_answered: dict[int, int] = {}  # when that ping was sent
        self.gaps: list[tuple[int, int, int]] = []
        self.stalls: list[tuple[int, int]] = []  # of this machine's own programs
        self.clocks: dict[int, tuple[int, int]] = {}  # in ms: the best round trip, and the clock's error

    def run(self) -> None:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        last = time.time_ns()
        for count in itertools.count():
            if (now := time.time_ns()) - last > LEAST_STALL:
                self.stalls.append((last, now))
                self.heard = dict.fromkeys(self.heard, now)
            last = now
            for address in self.peers:
                self.send(address, icmp(ECHO_REQUEST, struct.pack("!Q", now)))
                if count % PINGS_BETWEEN_CLOCK_READINGS == 0:
                    asked = time.time_ns() // MILLISECOND % DAY_MS
                    self.send(address, icmp(CLOCK_REQUEST, struct.pack("!3I", asked, 0, 0)))
            time.sleep(PING_INTERVAL / 1e9)
            while select.select([self.socket], [], [], 0)[0]:
                self.receive()

    def send(self, address: str, packet: bytes) -> None:
        if select.select([], [self.socket], [], 0)[1]:
            self.socket.sendto(packet, (address, 0))

    def receive(self) -> None:
        packet, control, _, (address, _) = self.socket.recvmsg(2048, 64)
        seconds, nanoseconds = struct.unpack("qq", control[0][2])
        arrived, payload = seconds * 10**9 + nanoseconds, packet[IP_HEADER + 8:]
        if address in self.peers and (packet[IP_HEADER], len(payload)) == (ECHO_REPLY, 8):
            self.note_answer(self.peers[address], int.from_bytes(payload), arrived)
        elif address in self.peers and (packet[IP_HEADER], len(payload)) == (CLOCK_REPLY, 12):
            asked, theirs, _ = struct.unpack("!3I", payload)
            trip = (arrived // MILLISECOND - asked) % DAY_MS
            reading = (trip, abs((theirs - asked - trip // 2 + DAY_MS // 2) % DAY_MS - DAY_MS // 2))
            self.clocks[self.peers[address]] = min(reading, self.clocks.get(self.peers[address], reading))

    def note_answer(self, peer: int, sent: int, arrived: int) -> None:
        if arrived - self.heard.setdefault(peer, arrived) >= LEAST_GAP:
            self.gaps.append((peer, self.heard[peer], arrived))
        self.heard[peer] = max(arrived, self.heard[peer])
        self.last_answered[peer] = sent


def run(given: argparse.Namespace) -> None:
    given.folder.mkdir(parents=True)
    rates = dict.fromkeys(FAULT_RATES, 0) if given.machine in given.doomed else FAULT_RATES
    with joined_lab(given, len(given.machines), given.hosts, given.vms) as lab:
        links = Links(given.machines, given.machine)
        links.start()
        wait_until(given.start + given.lab_up)
        chaos = subprocess.Popen([
            lab.command, "lab", "chaos", "--existing-lab", "--no-check", f"--linger={LINGER}",
            f"--seed={given.start}", f"--seconds={given.seconds}", f"--record={given.folder / 'record'}",
            "--programs=1", "--calls=2", f"--pace={given.pace}",
            f"--larkspur-connections={12000 // given.hosts}", f"--larkspur-rate={given.rate / given.hosts}",
            f"--larkspur-local-share={given.local_share}",
            *(f"--{fault}-rate={rate}" for fault, rate in rates.items())])
        # The lab has no ARP to fail, so a connect to a destroyed machine would take two minutes to.
        for moment in (0, given.seconds + 10):
            time.sleep(max(0, given.start + given.lab_up + moment - time.time()))
            lab.set_tcp("syn_retries", "2")
        chaos.wait()
        fleet = [vm["address"] for vm in lab.listed["fleet"]]
        share = given.hosts * given.vms
        (given.folder / "links.json").write_text(json.dumps({
            "machine": given.machine, "gaps": links.gaps, "stalls": links.stalls,
            "last_answered": links.last_answered,
            "clock_error_ms": max(error + trip // 2 + 1 for trip, error in links.clocks.values()),
            "addresses": [fleet[first:][:share] for first in range(0, len(fleet), share)]}))
    raise SystemExit(chaos.returncode)


def faults_of(records: list[Line], given: argparse.Namespace) -> Iterator[Line]:
    addresses = records[0]["addresses"]

    def fault(kind: str, machine: int, begin: int, end: int, **more: Any) -> Line:
        return {"fault": kind, "begin": begin, "end": end, "addresses": addresses[machine],
                "note": f"machine {machine}", **more}

    for record in records:
        own = record["machine"]
        for peer, begin, end in record["gaps"]:
            # The link was last known to work at `begin`, and may have done so until the next ping.
            yield fault("partition", own, begin + PING_INTERVAL, end, others=addresses[peer],
                        note=f"from machine {own} to {peer}")
        if own in given.paused:
            _, begin, end = max((end - begin, begin, end) for begin, end in record["stalls"])
            yield from (fault(kind, own, begin, end) for kind in ("pause", "agent-pause"))
    for machine in given.destroyed:
        alive = max(record["last_answered"][str(machine)] for record in records)
        yield fault("host-crash", machine, alive, alive + PING_INTERVAL)


def timeline(given: argparse.Namespace) -> None:
    records = [json.loads((folder / "links.json").read_text()) for folder in given.folders]
    for line in faults_of(records, given):
        print(json.dumps(line))
    error = max(record["clock_error_ms"] for record in records)
    print(f"Give chaos-check --clock-error-ms {error}", file=sys.stderr)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    runner = commands.add_parser("run", help="run this machine's share")
    add_options(runner)
    runner.add_argument("--folder", type=Path, required=True, help="a new one, for the record")
    runner.add_argument("--hosts", type=int, default=2, help="on each machine; VMs migrate between them")
    runner.add_argument("--vms", type=int, default=20, help="on each host")
    runner.add_argument("--lab-up", type=float, default=20, help="seconds from --start until the load begins")
    runner.add_argument("--seconds", type=float, default=60, help="for which faults go on")
    runner.add_argument("--rate", type=float, default=TARGET_RATE, help="requests a second, a machine")
    runner.add_argument("--pace", type=float, default=5, help="of the stream programs")
    runner.add_argument("--doomed", type=int, nargs="*", default=[],
                        help="machines to be destroyed. They cause no faults, as their records will be lost")
    runner.set_defaults(action=run)
    merger = commands.add_parser("timeline", help="print the machines' faults, for a .timeline file")
    merger.add_argument("folders", type=Path, nargs="+")
    merger.add_argument("--paused", type=int, nargs="*", default=[], help="machines that were frozen once")
    merger.add_argument("--destroyed", type=int, nargs="*", default=[])
    merger.set_defaults(action=timeline)
    given = parser.parse_args()
    given.action(given)


if __name__ == "__main__":
    main()
