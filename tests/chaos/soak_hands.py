"""Runs hands.py between two VMs under faults, and judges the record. It shares nothing with `lab chaos`.

    sudo PYTHONPATH=tests/support /usr/bin/python3 tests/chaos/soak_hands.py FOLDER --seed N --seconds 120
"""

import argparse
import collections
import json
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import PYTHON, Lab
from unread import strike_in_hand_back

HANDS = Path(__file__).with_name("hands.py")
CALLERS, ANSWERERS = "vm0", "vm1"
RESETS = {"ECONNRESET", "EPIPE", "ECONNABORTED"}
FAULTS = ["kill-agent", "kill-in-hand-back"] * 2 + ["pause"] * 3 + ["drain", "reload", "budget", "crash"]
STRIKES = {"kill-in-hand-back", "kill-successor-too"}
PROMISE = 2
LONGEST_WAIT = 5  # in a conversation, apart from its own rests and an agent's pauses
LAST_WAIT = 60


def time_outside(began, ended, spans):
    """How much of the time between the two lies in none of the spans."""
    outside = 0
    for start, stop in sorted([*spans, [ended, ended]]):
        outside += max(min(start, ended) - began, 0)
        began = max(began, stop)
    return outside


class Soak:
    def __init__(self, lab, options):
        self.lab, self.options = lab, options
        self.record = options.folder / "ends"
        self.faults = []
        self.programs = []
        self.moving = threading.Lock()
        self.until = time.time() + options.seconds

    def start(self, vm):
        peer = [self.lab.addr(ANSWERERS)] if vm == CALLERS else []
        seed = f"{self.options.seed}.{len(self.programs)}"
        command = [PYTHON, HANDS, self.record, seed, self.options.pairs, *peer]
        modes = ("late", "heirs", "plain")
        variables = {f"HANDS_{name.upper()}": "1" for name in modes if vars(self.options)[name]}
        # By default about one in a hundred of these short connections is judged to be worth rings.
        variables["NEARWIRE_EAGER"] = "1"
        self.programs.append(self.lab.start(vm, *command, plain=self.options.plain, env=variables))

    def note(self, fault, began):
        self.faults.append({"fault": fault, "began": began, "ended": time.time()})

    def keep_migrating(self):
        dice = random.Random(-self.options.seed)
        while time.time() < self.until:
            time.sleep(dice.uniform(0, 3))
            for vm in dice.choices([CALLERS, ANSWERERS], k=2):  # apart, and together again
                flags = ["--blackout-ms", dice.choice([0, 0, 50])] + dice.choice([[], [], ["--freeze-first"]])
                with self.moving:
                    began = time.time()
                    (other,) = set(self.lab.hosts) - {self.lab.host_of[vm]}
                    self.lab.migrate(vm, other, *flags)
                    self.note("migration", began)

    def keep_failing(self):
        dice = random.Random(self.options.seed)
        while time.time() < self.until + (LAST_WAIT if self.lacks_a_strike() else 0):
            time.sleep(dice.uniform(0, self.options.rest))
            began, fault = time.time(), dice.choice(self.options.faults)
            host = self.lab.host_of[dice.choice([CALLERS, ANSWERERS])]
            if fault in STRIKES:
                self.note(fault if self.strike(fault, host, dice) else "no-hand-back-to-strike", began)
                continue
            self.cause(fault, host, dice)
            if fault != "crash":
                self.note(fault, began)

    def lacks_a_strike(self):
        caused = {each["fault"] for each in self.faults}
        return "no-hand-back-to-strike" in caused and not caused & STRIKES and not self.options.plain

    def strike(self, fault, host, dice):
        until, delay = time.time() + 3, dice.uniform(0, 0.002)
        hit = strike_in_hand_back(self.lab, host, signal.SIGKILL, delay, lambda: time.time() > until)
        if hit and fault == "kill-successor-too":
            time.sleep(dice.uniform(0, 0.02))
            self.lab.cli("lab", "kill-agent", host)
        return hit

    def cause(self, fault, host, dice):
        def agent(*words):
            self.lab.cli("agent", *words, "--state-dir", self.lab.state_folder(host))

        if fault == "kill-agent":
            self.lab.cli("lab", fault, host)
        elif fault == "pause":
            self.lab.cli("lab", "pause", host)
            time.sleep(dice.uniform(0.1, 4))
            self.lab.cli("lab", "resume", host)
        elif fault == "reload":
            agent("reload")
        elif fault == "crash":
            with self.moving:
                began, vm = time.time(), dice.choice([CALLERS, ANSWERERS])
                self.lab.cli("lab", "crash", vm)
                self.note(f"crash {vm}", began)
                time.sleep(PROMISE + 1)
                self.lab.cli("lab", "start", vm)
                self.start(vm)
        else:
            agent(*(["drain"] if fault == "drain" else ["budget", "1MiB"]))
            time.sleep(dice.uniform(0, 1))
            agent(*(["undrain"] if fault == "drain" else ["budget", "default"]))

    def ends(self):
        lines = map(json.loads, self.record.read_text().split("\n")[:-1])  # the last may be half written
        ends = {(line["key"], line["calls"], line["opened"]): line for line in lines}.values()
        # A connection can be accepted after its caller has crashed.
        called = {end["key"]: end["opened"] for end in ends if end["calls"] and end["key"]}
        rests = collections.defaultdict(list)
        for end in ends:
            rests[end["key"]] += end["rests"]
        for end in ends:
            end |= {"called": called.get(end["key"], end["opened"]), "rests": rests[end["key"]]}
        return list(ends)

    def longest_wait_of(self, end):
        pauses = [[each["began"], each["ended"]] for each in self.faults if each["fault"] == "pause"]
        return max((time_outside(*wait, pauses + end["rests"]) for wait in end["waits"]), default=0)

    def crash_of(self, vm, since):
        crashes = (each for each in self.faults if each["fault"] == f"crash {vm}")
        return next((each for each in crashes if each["ended"] >= since), None)

    def breach_of(self, end):
        own, peer = (CALLERS, ANSWERERS) if end["calls"] else (ANSWERERS, CALLERS)
        if end["outcome"] is None:
            return None if self.crash_of(own, end["opened"]) else "it never finished"
        if (wait := self.longest_wait_of(end)) > LONGEST_WAIT:
            return f"it waited {wait:.1f} s"
        if end["outcome"] == "as planned":
            return None
        crash = self.crash_of(peer, end["called"])
        if end["outcome"] not in RESETS or not crash or crash["began"] > end["at"]:
            return f"it got {end['outcome']}"
        delay = end["at"] - max(crash["began"], end.get("asked", 0))
        return f"its error took {delay:.1f} s" if delay > PROMISE else None

    def run(self):
        self.start(ANSWERERS)
        self.start(CALLERS)
        with ThreadPoolExecutor() as pool:
            for task in [pool.submit(self.keep_migrating), pool.submit(self.keep_failing)]:
                task.result()
        self.record.with_suffix(".stop").touch()
        for _ in range(LAST_WAIT):
            time.sleep(1)
            # The record is judged as it is now. A call whose SYN was lost may yet begin a conversation.
            if "it never finished" not in map(self.breach_of, ends := self.ends()):
                break
        (self.options.folder / "faults").write_text("".join(json.dumps(each) + "\n" for each in self.faults))
        return self.judge(ends)

    def judge(self, ends):
        breaches = [f"{breach}: {json.dumps(end)}" for end in ends if (breach := self.breach_of(end))]
        breaches += [output for program in self.programs if (output := program.output())]
        whole = [end for end in ends if end["outcome"] == "as planned"]
        on_rings = sum(max(end["read"] - end["read_from_kernel"], 0) for end in whole)
        share = on_rings / sum(end["read"] for end in whole)
        # Most bytes are in a few messages that no ring can hold, so it is the ends that are counted.
        users = sum(end["read"] > end["read_from_kernel"] for end in whole)
        if users < (0.25 if self.options.late else 0.1) * len(whole) and not self.options.plain:
            breaches.append("rings were hardly used")
        # Only a connection's first can have any.
        hand_overs = [end["first_hand_over"] for end in ends if end["first_hand_over"]]
        on_rings = collections.Counter(kind for kind, unread in hand_overs if unread > 0)
        are_few = on_rings.total() < max(0.05 * len(ends), 0.2 * len(hand_overs))
        are_counted = self.options.late or self.options.heirs
        if are_counted and are_few and not self.options.plain:
            breaches.append("few sockets changed hands on unread ring bytes")
        if self.lacks_a_strike():
            breaches.append("no worker was killed in a hand-back")
        print(*breaches, sep="\n")
        print(dict(collections.Counter(each["fault"].split()[0] for each in self.faults)))
        print(f"{len(ends)} ends read {sum(end['read'] for end in ends)} bytes, {share:.0%} of them on rings")
        print(f"{users} of {len(whole)} ends that finished as planned read from rings")
        if are_counted:
            print(f"{on_rings.total()} of {len(hand_overs)} first hand-overs had unread ring bytes")
            print(dict(on_rings))
        print(f"{sum(not end['keepalive'] for end in ends)} ends had no keepalive")
        print(f"the longest wait was {max(1, *map(self.longest_wait_of, ends)):.1f} s at most")
        print(f"{len(breaches)} breaches")
        return 1 if breaches else 0


def main(words=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--pairs", type=int, default=8)
    parser.add_argument("--faults", nargs="+", choices=sorted({*FAULTS, *STRIKES}), default=FAULTS)
    parser.add_argument("--rest", type=float, default=3, help="the most seconds between faults")
    parser.add_argument("--late", action="store_true", help="change hands only once a connection is on rings")
    parser.add_argument("--heirs", action="store_true", help="pass sockets to workers with idle children")
    parser.add_argument("--plain", action="store_true", help="without Nearwire, as a control")
    options = parser.parse_args(words)
    options.folder.mkdir()
    with Lab(2, 2) as lab:
        return Soak(lab, options).run()


if __name__ == "__main__":
    sys.exit(main())
