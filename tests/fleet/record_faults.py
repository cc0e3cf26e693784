"""Records how connections end while a lab's VMs, hosts, agents and links fail, and judges the record.

record_faults.py HOSTS SECONDS SEED [OPTIONS]

It is no part of the suite, since it judges times. It prints each broken promise with the faults before it.
"""

import argparse
import collections
import contextlib
import json
import os
import random
import re
import signal
import sys
import tempfile
import time
from pathlib import Path
from unittest import mock

sys.path.insert(0, str(Path(__file__).parents[1] / "support"))

import harness  # noqa: E402
from releases import install  # noqa: E402

PROMISE = 2
now = time.monotonic


class Play:
    def __init__(self, lab, folder, options):
        self.lab, self.folder, self.options = lab, folder, options
        self.addresses = {vm: lab.addr(vm) for vm in lab.host_of}
        self.runs, self.deaths, self.faults, self.excuses, self.last = {}, {}, [], [], "vm0"

    def do(self, *words):
        self.faults.append((now(), " ".join(map(str, words))))
        return self.lab.cli(*words).stdout

    def boot(self, vm):
        self.runs[vm] = f"{vm}#{len(self.faults)}"
        others = [address for name, address in self.addresses.items() if name != vm]
        program = Path(__file__).with_name("witnessed.py")
        self.lab.start(vm, harness.PYTHON, program, self.folder / "record", self.runs[vm], *others)

    def on(self, host):
        return [vm for vm, place in self.lab.host_of.items() if place == host]

    def end_witnesses(self):
        """Their resets would hide whether the news of a death reaches its partners' hosts."""
        for process in Path("/proc").glob("[0-9]*") if self.options.no_witness else []:
            with contextlib.suppress(OSError):
                is_witness = (process / "comm").read_text() == "nearwire-resets\n"
                if is_witness and f"nearwire-lab-{self.lab.name}/" in (process / "cgroup").read_text():
                    os.kill(int(process.name), signal.SIGKILL)

    def crash(self, name, vms):
        self.end_witnesses()
        began = now()
        self.do("lab", "crash", name)
        self.deaths |= {self.runs[vm]: (began, now()) for vm in vms}

    def crash_vm(self, vm):
        self.crash(vm, [vm])
        time.sleep(random.choice([0, 0.5, 2.5]))
        self.lab.host_of[vm] = random.choice(self.lab.hosts)
        self.do("lab", "start", vm, "--host", self.lab.host_of[vm])
        self.boot(vm)

    def crash_host(self, vm):
        host = self.lab.host_of[vm]
        self.crash(host, self.on(host))
        time.sleep(random.choice([0.3, 2.5]))
        self.start_host(host)

    def start_host(self, host):
        self.do("lab", "start", host)
        for each in self.on(host):
            self.do("lab", "start", each, "--host", host)
            self.boot(each)

    def reload(self, vm):
        if self.options.mix:
            self.options.mix.write_text(f"[fleet]\ndirectory_hosts = {random.choice([4, 4, 256])}\n")
        self.do("agent", "reload", "--state-dir", self.lab.state_folder(self.lab.host_of[vm]))

    def reload_all(self, _):
        self.do("agent", "reload")

    def crash_rack(self, vm):
        """A third of the hosts, and so many homes of each address."""
        hosts = {self.lab.host_of[vm], *random.sample(self.lab.hosts, len(self.lab.hosts) // 3)}
        for host in hosts:
            self.crash(host, self.on(host))
        time.sleep(random.choice([0.3, 1.5, 3]))
        if others := [each for each in self.runs if self.lab.host_of[each] not in hosts]:
            self.crash(other := random.choice(others), [other])
            time.sleep(PROMISE + 0.5)
            self.do("lab", "start", other), self.boot(other)
        for host in hosts:
            self.start_host(host)

    def kill_agent(self, vm):
        self.do("lab", "kill-agent", self.lab.host_of[vm])
        time.sleep(0.5)

    def migrate(self, vm):
        host = random.choice([each for each in self.lab.hosts if each != self.lab.host_of[vm]])
        self.do("lab", "migrate", vm, host, "--blackout-ms", random.choice([0, 0, 2000]))
        self.lab.host_of[vm] = host

    def pause(self, vm):
        self.do("lab", "pause", vm), time.sleep(2), self.do("lab", "resume", vm)

    def cut(self, vm):
        """One of a second or more may reset the connections that cross it."""
        host, began = self.lab.host_of[vm], now()
        self.do("lab", "partition", host)
        time.sleep(random.choice([0.5, 0.5, 3]))
        self.do("lab", "heal", host)
        if now() - began >= 1:
            self.excuses.append((began, now() + PROMISE, {self.runs[each] for each in self.on(host)}))

    def play(self):
        """A crash comes soon after another fault, and most often hits the same VM."""
        end = now() + self.options.seconds
        while now() < end:
            vm = random.choice([self.last, random.choice(list(self.runs))])
            faults = [self.reload, self.kill_agent, self.migrate, self.migrate, self.pause, self.cut]
            random.choice(faults + [lambda _: None] + [self.reload_all] * 2 * self.options.hard)(vm)
            time.sleep(random.choice([0, 0.3, 1]))
            self.last = vm if random.random() < 0.7 else random.choice(list(self.runs))
            crashes = [self.crash_vm, self.crash_vm, self.crash_host] + [self.crash_rack] * self.options.hard
            random.choice(crashes)(self.last)
            time.sleep(PROMISE + 0.5)
        time.sleep(3 * PROMISE)

    def print_agents_complaints(self):
        logs = self.lab.state_folder("host0").parents[1].glob("**/*.log")
        lines = [line for log in logs for line in log.read_text(errors="replace").splitlines()]
        complaints = [re.sub(r'"(time|ts)":[^,]*|[0-9]+', "", line) for line in lines if '"info"' not in line]
        for line, count in collections.Counter(complaints).most_common(12):
            print(count, line[:200])

    def judge(self):
        events = [json.loads(line) for line in (self.folder / "record").read_text().splitlines()]
        ends = {each["name"]: each for each in events if each["event"] == "end"}
        counts, delays, broken = collections.Counter(), [], []
        for opened in (each for each in events if each["event"] == "open"):
            end = ends.get(opened["name"], {"at": float("inf"), "how": "open"})
            began, died = self.deaths.get(opened["peer"], (float("inf"),) * 2)
            own_end = min(self.deaths.get(opened["run"], [now()])[0], now())
            pair = {opened["run"], opened["peer"]}
            if end["how"] == "bye" or min(end["at"], died + PROMISE) >= own_end:
                verdict = "whole"
            elif end["how"] in ("EOF", "wrong bytes", "stray bytes"):
                verdict = end["how"].upper()
            elif end["at"] < began:
                cuts = [(first, last) for first, last, runs in self.excuses if pair & runs]
                is_cut = any(first <= end["at"] and opened["at"] <= last for first, last in cuts)
                verdict = "reset by a long cut" if is_cut else "FALSE RESET"
            else:
                delays.append(end["at"] - died)
                verdict = "error in time" if delays[-1] <= PROMISE else "LATE"
            counts[verdict] += 1
            if verdict.isupper():
                broken.append((min(end["at"], died), verdict, end["at"] - died, opened, end))
        for at, verdict, delay, opened, end in sorted(broken, key=lambda each: each[0])[:12]:
            print(f"{verdict} {delay:.2f} s: {opened['run']} to {opened['peer']}, {opened['kind']},", end=" ")
            print(f"{end['how']}, opened at {opened['at'] - at:+.2f}")
            print([f"{then - at:+.2f} {what[-48:]}" for then, what in self.faults if -4 < then - at < 3])
        stalls = [each["seconds"] for each in events if each["event"] == "stall" and each["seconds"] < 1.8]
        print(dict(counts), f"{len(self.faults)} commands, {len(self.deaths)} deaths,",
              f"slowest error {max(delays):.2f} s, {len(stalls)} stalls of programs")
        return not broken


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in "hosts", "seconds", "seed":
        parser.add_argument(name, type=int)
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--no-witness", action="store_true")
    parser.add_argument("--release", type=Path, help="a build that half of the agents keep until a reload")
    parser.add_argument("--mix", type=Path, help="the agents' file, to change at each reload")
    parser.add_argument("--hard", action="store_true", help="add loss, reloads of all and crashes of racks")
    parser.add_argument("--idle", type=int, default=5, help="seconds before the first fault")
    options = parser.parse_args()
    random.seed(options.seed)
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        if options.release:
            install(options.release, folder)
            stack.enter_context(mock.patch.object(harness, "NEARWIRE", folder / "bin/nearwire"))
        lab = harness.Lab(options.hosts, 2, [word for each in options.set for word in ("--set", each)])
        stack.enter_context(lab)
        play = Play(lab, folder, options)
        for vm in lab.host_of:
            play.boot(vm)
        if options.release:
            install(harness.BUILD, folder)
        for vm in list(lab.host_of)[::4] if options.release or options.mix else []:
            play.reload(vm)
        for host in lab.hosts * options.hard:
            lab.cli("lab", "loss", host, 5)
        time.sleep(options.idle)
        try:
            play.play()
        finally:
            play.print_agents_complaints()
        is_kept = play.judge()
        sys.stdout.flush()
        os.dup2(os.open(os.devnull, os.O_WRONLY), 1)  # the lab would print every program's empty log
    sys.exit(not is_kept)


if __name__ == "__main__":
    main()
