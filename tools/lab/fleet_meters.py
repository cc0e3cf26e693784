"""What one machine spends its time on: the kernel's counters, its links' round trips, and a profile."""

import itertools
import os
import re
import signal
import socket
import struct
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from fleet_faults import ECHO_REPLY, ECHO_REQUEST, IP_HEADER, SO_TIMESTAMPNS, icmp
from fleet_load import cpu_seconds

Figures = dict[str, float]

CORES = sorted(os.sched_getaffinity(0))
TICK = 0.25  # seconds
PING_INTERVAL = 0.05
SAMPLES_A_SECOND = 97
# A sample in the kernel goes to the first of these that its stack meets, from the innermost function out.
KERNEL_PARTS = re.compile("|".join(f"(?P<{name}>{functions})" for name, functions in {
    "scheduler": r"_*schedule|try_to_wake_up|sched_|.*sysvec_(call_function|reschedule)|do_sched_yield",
    "network": r"net_rx_action|_*(tcp|udp|inet|ip|sock|sk|skb|tun|br|vxlan|neigh|rtnl|netlink)_|__sys_",
    "disk": r"ext4_|blk_|submit_bio|virtblk",
    "polling": r"do_epoll|ep_|eventfd_|do_futex|do_sys_poll",
    "memory": r".*exc_page_fault|exit_mmap|do_v?mi?_?m(un)?map",
    "idle": r"pv_native_safe_halt|default_idle|cpuidle_|poll_idle|do_idle",
}.items()))


def core_seconds() -> Figures:
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    rows = [row for row in rows if row[0] in {f"cpu{core}" for core in CORES}]
    return {name: sum(int(row[column]) for row in rows) / os.sysconf("SC_CLK_TCK")
            for name, column in (("idle", 4), ("disk_wait", 5), ("stolen", 8))}


def ran_seconds() -> float:
    """Of all threads. Unlike the time that cores were not idle, it leaves out what a hypervisor stole."""
    older = Path("/sys/fs/cgroup/cpuacct/cpuacct.usage")
    return int(older.read_text()) / 1e9 if older.exists() else cpu_seconds(Path("/sys/fs/cgroup"))


def all_threads() -> dict[str, tuple[str, float, float]]:
    """Each thread's name, and the seconds for which it has run and has waited for a core."""
    found = {}
    for process in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):
            for thread in Path(f"/proc/{process}/task").iterdir():
                ran, waited, _ = map(int, (thread / "schedstat").read_text().split())
                found[thread.name] = ((thread / "comm").read_text().strip(), ran / 1e9, waited / 1e9)
    return found


def spent_since(before: dict[str, tuple[str, float, float]]) -> dict[str, list[float]]:
    spent = {f"{name} {thread}": [round(now - then, 4)
                                  for now, then in zip(times, before.get(thread, ("", 0, 0))[1:])]
             for thread, (name, *times) in all_threads().items()}
    return {thread: times for thread, times in spent.items() if sum(times) > 0.01}


def traffic(services: Iterable[int]) -> Figures:
    """Bytes that the machine's links and disks have carried, and what TCP in the VMs has had to repeat."""
    links = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    disks = [path.read_text().split() for path in Path("/sys/block").glob("[sv]d*/stat")]
    total: Counter[str] = Counter()
    for service in services:
        names, values = (line.split() for line in Path(f"/proc/{service}/net/snmp").read_text().splitlines()
                         if line.startswith("Tcp:"))
        total.update({name: int(values[names.index(name)]) for name in ("OutSegs", "RetransSegs")})
    return {"segments": total["OutSegs"], "repeated_segments": total["RetransSegs"],
            **{f"sent {link[0]}": int(link[9]) for link in links},
            "disk_bytes": sum(int(disk[2]) + int(disk[6]) for disk in disks) * 512}


class Pings(threading.Thread):
    """Pings the other machines in turn, outside the lab. Every second ping goes to one that is watched."""

    def __init__(self, machines: list[str], own: int, watched: int) -> None:
        super().__init__(daemon=True)
        self.others = machines[own + 1:] + machines[:own]
        self.watched = machines[watched]
        self.trips: list[tuple[float, float]] = []  # when sent, and the round trip in seconds
        self.watched_alive = 0.0

    def run(self) -> None:
        link = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
        link.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        link.setblocking(False)
        for other in itertools.cycle(self.others):
            for address in (other, self.watched):
                with suppress(OSError):
                    link.sendto(icmp(ECHO_REQUEST, struct.pack("!d?x", time.time(), address == other)),
                                (address, 0))
                time.sleep(PING_INTERVAL)
            with suppress(BlockingIOError):
                while True:
                    self.receive(link)

    def receive(self, link: socket.socket) -> None:
        packet, control, _, (address, _) = link.recvmsg(2048, 64)
        if (packet[IP_HEADER], len(packet)) != (ECHO_REPLY, IP_HEADER + 18):
            return
        seconds, nanoseconds = struct.unpack("qq", control[0][2])
        sent, in_turn = struct.unpack("!d?x", packet[IP_HEADER + 8:])
        if in_turn:
            self.trips.append((sent, seconds + nanoseconds / 1e9 - sent))
        if address == self.watched:
            self.watched_alive = max(self.watched_alive, sent)


@contextmanager
def profiled(file: Path) -> Iterator[None]:
    perf = subprocess.Popen(["perf", "record", "-qgBN", "--no-bpf-event", "-e", "cpu-clock", "-k", "realtime",
                             f"-F{SAMPLES_A_SECOND}", "-C", ",".join(map(str, CORES)), "-o", file])
    try:
        yield
    finally:
        perf.send_signal(signal.SIGINT)
        perf.wait()


def part_of(frames: list[list[str]]) -> str:
    if "kernel" not in frames[0][-1] and not frames[0][0].startswith("ffff"):
        return "library" if "libnearwire" in frames[0][-1] else "user"
    matches = (KERNEL_PARTS.match(frame[1]) for frame in frames)
    return next((str(match.lastgroup) for match in matches if match), "kernel")


def read_profile(file: Path, start: float, owners: dict[int, str]) -> dict[str, Any]:
    """Counts the samples of each tick by "owner/part". Other processes than `owners` go by their names."""
    ticks: dict[int, Counter[str]] = defaultdict(Counter)
    functions: Counter[str] = Counter()
    text = subprocess.run(["perf", "script", "-i", file, "-F", "comm,pid,time,ip,sym,dso", "--no-inline"],
                          capture_output=True, text=True, errors="replace", check=True).stdout
    for sample in text.split("\n\n"):
        head, *stack = sample.strip().splitlines() or [""]
        if stack:
            name, process, moment = head.rsplit(maxsplit=2)
            frames = [line.split() for line in stack]
            label = f"{owners.get(int(process), re.split('[/:]', name)[0])}/{part_of(frames)}"
            ticks[int((float(moment.rstrip(":")) - start) / TICK)][label] += 1
            functions[f"{label} {frames[0][1][:60]}"] += 1
    return {"ticks": ticks, "functions": functions.most_common(60)}
