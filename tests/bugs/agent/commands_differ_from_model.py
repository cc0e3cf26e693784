#!/usr/bin/python3
# Status: fixed
# Ringless: Its connections must behave so on either path, and it does not wait for rings.
"""A seeded walk gives every command in every state of a VM, on a host that is alone and on one of a fleet. After each,
the agent must list what a small model says, and the VM's connection must work. After a death that the model counts, its
partner must get an error.

`control` has no new workers, and no removal after a leave. A number is another seed.
"""

import os
import random
import signal
import sys

from rig.hosts import CONTROL, Host, Vm, run, sh, until

SEED = next((int(word) for word in sys.argv[1:] if word.isdigit()), 1)
COMMANDS = "add refused_add give_tenant change_addresses replace remove report die depart arrive leave undo".split()
COMMANDS += [] if CONTROL else "reload restart kill_worker interrupt_uninstall".split()
REGISTERED = "present", "departed"


class Differs(Exception):
    pass


def expect(what, came, expected):
    if came != expected:
        raise Differs(f"{what}: {came}, and not {expected}")


class Life:
    """Each command acts on the agent and on the model. Besides REGISTERED, a VM is absent, released or moved."""

    def __init__(self, host, partners_host, subnet):
        self.host, self.every_address = host, [f"{subnet}.2", f"{subnet}.3"]
        self.vm, self.partner = Vm("db", host, *self.every_address), Vm("web", partners_host, f"{subnet}.1")
        self.vm("serve()")
        self.state, self.has_left, self.tenant, self.addresses = "absent", False, "", self.every_address[:1]
        self.incarnation, self.connection, self.dials = None, None, 0

    def succeeds(self, *words):
        return self.host.ask(*words, check=False).returncode == 0

    def add(self, *more, is_new_run=False):
        words = [f"--address={each}" for each in self.addresses]
        self.vm.add(" ".join([*words, *more]))
        expect("a new run", int(self.vm.incarnation) != self.incarnation, is_new_run or self.state not in REGISTERED)
        self.incarnation = int(self.vm.incarnation)
        self.state = self.state if self.state in REGISTERED else "present"

    def refused_add(self):
        words = "vm", "add", "db", "--netns", self.vm.path, "--tenant", "wrong", "--pid", 2**22
        expect("its success", self.succeeds(*words), False)

    def give_tenant(self):
        other = "blue" if self.tenant == "red" else "red"
        if self.state == "departed":
            return expect("its success", self.succeeds("vm", "add", "db", "--netns", self.vm.path, "--tenant", other), False)
        self.tenant = other
        self.add("--tenant", other)

    def change_addresses(self):
        self.addresses = self.every_address[: 3 - len(self.addresses)]
        self.add()

    def replace(self):
        old = self.vm.process
        self.vm.new_process()
        self.add(is_new_run=self.state == "present")
        old.kill(), old.wait()

    def remove(self):
        if CONTROL and self.state == "released":
            return
        self.host.nw("vm remove db")
        self.state = "moved" if self.state in ("departed", "moved") else "absent"

    def crash(self, counts, tell):
        if counts:
            self.partner.add(f"--tenant '{self.tenant}'")
            self.partner(f"block({self.connection})")
            sh(f"ip -n {self.host.ns} link set {self.vm.link} nomaster")
        tell()
        if counts:
            expect("the partner's call", (self.partner(f"outcome({self.connection}, 30)") or [None])[0], "ECONNRESET")
            until(lambda: "db" not in self.host.vms(), 30)
            self.state, self.connection = "absent", None
            sh(f"ip -n {self.host.ns} link set {self.vm.link} master hub0")
            self.partner.sh("ip neighbour flush dev eth0"), self.vm.sh("ip neighbour flush dev eth0")

    def report(self):
        self.crash(self.state != "absent", lambda: self.host.nw("vm remove db --crashed"))

    def die(self):
        self.crash(self.state in REGISTERED, lambda: (self.vm.process.kill(), self.vm.process.wait()))
        self.vm.new_process()

    def depart(self, verb="depart", state="departed"):
        expect("its success", self.succeeds("vm", verb, "db"), self.state in REGISTERED)
        self.state = state if self.state in REGISTERED else self.state

    def arrive(self):
        self.depart("arrive", "present")

    def leave(self):
        self.host.nw("agent leave")
        self.has_left, self.state = True, "released" if self.state == "present" else self.state

    def undo(self):
        self.host.nw("agent leave --undo")
        self.has_left = False

    def reload(self):
        self.host.nw("agent reload")

    def restart(self):
        self.host.stop(), self.host.start()

    def kill_worker(self):
        worker = self.host.status()["worker_pid"]
        os.kill(worker, signal.SIGKILL)
        until(lambda: not os.path.exists(f"/proc/{worker}") and self.succeeds("status"), 60, "the next worker")

    def interrupt_uninstall(self):
        self.host.call("leave", for_removal=True)
        self.restart()
        self.state = "released" if self.state == "present" and self.has_left else self.state

    def compare(self):
        vm = self.host.vms().get("db")
        expected = [self.state, self.tenant, self.addresses, self.incarnation] if self.state in REGISTERED else None
        expect("the list", vm and [vm[key] for key in ("state", "tenant", "addresses", "incarnation")], expected)
        if self.connection:
            expect("the connection", self.partner(f"talk({self.connection})"), "ok")
        elif self.state in REGISTERED:
            self.connection = self.dials = self.dials + 1
            expect("a new connection", self.partner(f"dial({self.connection}, '{self.addresses[0]}')"), "ok")


def next_command(start, known, chance):
    """The first of a shortest way to one that is untried in its state. `known` says where each has led."""
    ways = [(start, None)]
    for state, first in ways:
        for command in chance.sample(COMMANDS, len(COMMANDS)):
            if (state, command) not in known:
                return first or command
            if known[state, command] not in dict(ways):
                ways.append((known[state, command], first or command))


def walk(life):
    chance, known, history = random.Random(SEED), {}, []
    while command := next_command(state := (life.state, life.has_left), known, chance):
        history.append(f"{life.state}: {command}")
        try:
            getattr(life, command)()
            life.compare()
        except Differs as difference:
            print(*history[-20:], difference, sep="\n")
            return False
        known[state, command] = life.state, life.has_left
    print(f"{len(history)} commands in {len(known) // len(COMMANDS)} states agree with the model")
    return True


def case():
    alone = Host(3, peers=())
    return walk(Life(alone, alone, "10.0.1")) and walk(Life(Host(1), Host(2), "10.0.2"))


run(case)
