"""Hosts and VMs that are driven by the `vm` commands, as an orchestrator drives them."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

from rig.agent import Agent
from rig.commands import NEARWIRE as NW, SCRIPT, until
from rig.verdict import CONTROL, judge, need

LAB = os.environ.get("NEARWIRE_LAB", "case")
# The tenant that containers have by default.
OWN = "--tenant host-" + Path("/proc/sys/kernel/random/boot_id").read_text().strip().replace("-", "")
now = time.monotonic
# Runs in each VM, under `nearwire run`. It evaluates one line at a time, and prints the result as JSON.
GUEST = r"""
import errno, json, select, socket, sys, threading, time
S, ENDS = {}, {}
def name_of(e): return errno.errorcode.get(e.errno, repr(e))
def echo(c):
    try:
        while d := c.recv(65536): c.sendall(d)
    except OSError: pass
def serve(port=7000):
    l = socket.create_server(("::", port), family=socket.AF_INET6, dualstack_ipv6=True)
    def loop():
        while True:
            c = l.accept()[0]; S["in%d" % len(S)] = c
            threading.Thread(target=echo, args=(c,), daemon=True).start()
    threading.Thread(target=loop, daemon=True).start()
def talk(k, rounds=1, on_rings=False):
    if on_rings: from rig.warming import rounds_onto_rings
    try:
        S[k].settimeout(3)
        for _ in rounds_onto_rings(S[k], rounds) if on_rings else range(rounds):
            S[k].sendall(b"x")
            if S[k].recv(1) != b"x": return "EOF"
        S[k].settimeout(None)
        return "ok"
    except OSError as e: return name_of(e)
def dial(k, address, rounds=1, port=7000, on_rings=False):
    S[k] = socket.create_connection((address, port), 5)
    return talk(k, rounds, on_rings)
def background(k, call):
    def run():
        try: what = call()
        except OSError as e: what = name_of(e)
        ENDS[k] = [what, time.monotonic()]
    threading.Thread(target=run, daemon=True).start()
def block(k): background(k, lambda: "data" if S[k].recv(1) else "EOF")
def outcome(k, seconds):
    until = time.monotonic() + seconds
    while k not in ENDS and time.monotonic() < until: time.sleep(0.01)
    return ENDS.get(k)
for line in sys.stdin:
    code = json.loads(line)
    print(json.dumps(exec(code) if "\n" in code else eval(code)), flush=True)
"""


def sh(line, check=True):
    done = subprocess.run(
        line, shell=True, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=30
    )
    if check and done.returncode:
        raise RuntimeError(f"{line}: {done.stdout}")
    return done.stdout.strip()


def inside(netns):
    return ["nsenter", f"--net=/run/netns/{netns}"]


class Host(Agent):
    """A namespace with a bridge and an agent."""

    def __init__(self, number, peers=(1, 2), settings=(), start=True):
        self.number, self.ns, self.state = number, f"{LAB}-h{number}", f"/run/state{number}"
        self.settings = list(settings)
        if peers:
            self.settings += [
                f"fleet.listen=192.0.2.{number}:7946",
                "fleet.key_file=/run/fleet.key",
                "fleet.peers=" + ",".join([f"192.0.2.{p}:7946" for p in peers]),
            ]
        sh(
            f"set -e; ip netns add {self.ns}; ip link add up{number} type veth peer name wire0 netns {self.ns}; ip link set up{number} master core0 up;"
            f"I='ip -n {self.ns}'; $I link set lo up; $I link add hub0 address 02:00:00:00:01:{number:02x} type bridge; $I link set wire0 master hub0 up;"
            f"$I link set hub0 up; $I addr add 192.0.2.{number}/24 dev hub0"
        )
        if start:
            self.start()

    def start(self):
        sets = [word for each in self.settings for word in ("--set", each)]
        self.agent = subprocess.Popen(
            [
                *inside(self.ns),
                NW,
                "agent",
                "--config",
                "/run/agent.toml",
                "--state-dir",
                self.state,
                "--name",
                f"host{self.number}",
                *sets,
            ],
            stderr=open("/run/agents.log", "a"),
        )
        if not until(lambda: self.is_listening() or self.agent.poll() is not None, 60) or not self.is_listening():
            raise RuntimeError("the agent did not start")
        self.nw("vm list")

    def stop(self):
        self.agent.terminate(), self.agent.wait()

    def nw(self, words, check=True):
        return sh(f"NEARWIRE_STATE_DIR={self.state} {NW} {words}", check)

    def keep_queue(self, sink, source, depth, at_once=False):
        """A flow with a fixed window keeps a queue of about `depth` seconds in front of this host, and loses nothing.
        Returns its true depth."""
        sh(f"tc qdisc add dev up{self.number} root tbf rate 8mbit burst 4kb limit 8mb")
        sink(
            "u = socket.socket(2, 2); u.setsockopt(1, 33, 8 << 20); u.bind(('', 9))\n"
            "def sink():\n    while True: u.sendto(b'.', u.recvfrom(2000)[1])\nbackground('u', sink)"
        )
        source(
            f"""u = socket.socket(2, 2); u.setsockopt(1, 32, 8 << 20); u.setsockopt(1, 33, 8 << 20)
u.connect(('{sink.addresses[0]}', 9)); u.send(b'.'); u.recv(1)
def source():
    for _ in range({int(depth * 960)}): u.send(bytes(1000)), {at_once} or time.sleep(0.0002)
    for _ in range(30000): u.recv(1), u.send(bytes(1000))
background('u', source)"""
        )
        time.sleep(5)
        return json.loads(sh(f"tc -s -j qdisc show dev up{self.number}"))[0]["backlog"] / 1e6

    def crash(self, *vms):
        """Returns a time from just before it. The command may wait long for the kernel's lock, while the host lives."""
        before = now()
        sh(f"ip link set up{self.number} down")
        crashed = max(before, now() - 0.05)
        self.agent.kill()
        for vm in vms:
            vm.crash()
        return crashed

    def wipe(self):
        """Lets a new Host with this number be its next boot."""
        sh(f"ip link del up{self.number}; ip netns del {self.ns}; rm -r {self.state}")


class Vm:
    """A namespace with a link to its host's bridge, a process that stands for its hypervisor, and one program."""

    made, every = 0, []

    def __init__(self, name, host, *addresses, mac=None):
        Vm.made += 1
        self.name, self.host, self.ns, self.link = name, host, f"{LAB}-{name}-{Vm.made}", f"v{Vm.made}"
        self.path, self.mac = f"/run/netns/{self.ns}", mac or f"02:00:00:00:02:{Vm.made:02x}"
        sh(
            f"set -e; ip netns add {self.ns}; ip -n {host.ns} link add {self.link} type veth peer name eth0 address {self.mac} netns {self.ns};"
            f"ip -n {host.ns} link set {self.link} master hub0 up; ip -n {self.ns} link set lo up; ip -n {self.ns} link set eth0 up;"
            f"ip netns exec {self.ns} sh -c 'echo 1 > /proc/sys/net/ipv4/conf/eth0/arp_notify'"
        )
        self.addresses, self.has_tenant = addresses, False
        for address in addresses:
            self.gain(address)
        self.new_process()
        self.program = subprocess.Popen(
            [*inside(self.ns), NW, "run", "--", sys.executable, "-c", GUEST],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        Vm.every.append(self)

    def forget_sockets(self):
        """Ends the sockets that a dead program has left behind, which would keep its namespace for minutes."""
        self.program.kill(), self.program.wait()
        sh(f"ip netns exec {self.ns} ss -K -t -n state all", False)

    def new_process(self):
        self.process = subprocess.Popen(["sleep", "600"])

    def sh(self, line):
        return sh(f"ip netns exec {self.ns} {line}")

    def gain(self, address):
        self.sh(f"ip addr add {address}/{'64 nodad' if ':' in address else 24} dev eth0")

    def __call__(self, code):
        print(json.dumps(code), file=self.program.stdin, flush=True)
        return json.loads(self.program.stdout.readline())

    def add(self, options="", pid=True, verb="add"):
        said = self.host.nw(
            f"vm {verb} {self.name} --netns {self.path} {options}" + f" --pid {self.process.pid}" * pid
        )
        self.has_tenant |= "--tenant" in options.replace("--tenant ''", "")
        self.incarnation = said.split()[-1] if said else self.incarnation
        return self

    def move_link(self, host):
        sh(
            f"ip -n {self.host.ns} link set {self.link} netns {host.ns} && ip -n {host.ns} link set {self.link} master hub0 up"
        )
        self.host = host
        self.sh(f"ip link set eth0 address {self.mac}")  # makes it announce itself by ARP

    def arrive(self, options=""):
        if not self.has_tenant and "--tenant" not in options:
            options += " --tenant ''"
        return self.add(f"--incarnation {self.incarnation} {options}", verb="arrive")

    def copy_on(self, host):
        """What a migration's target has before the switch-over: the same addresses, on a link that leads nowhere."""
        copy = Vm(self.name, host)
        sh(f"ip -n {host.ns} link set {copy.link} nomaster")
        for address in self.addresses:
            copy.gain(address)
        copy.incarnation = self.incarnation
        return copy

    def plug(self, up):
        """With its link down, it is as good as paused."""
        sh(f"ip -n {self.host.ns} link set {self.link} {'up' if up else 'down'}")

    def crash(self):
        sh(f"ip -n {self.host.ns} link set {self.link} nomaster")  # so that no FIN gets out
        self.program.kill(), self.process.kill(), self.program.wait(), self.process.wait()
        return now()


def told(end, since):
    return f"{end[0]} after {end[1] - since:.2f} s" if end else "nothing: the call is still blocked"


def in_time(end, since):
    return bool(end) and end[0] in ("ECONNRESET", "EPIPE") and end[1] - since <= 2


def run(case):
    """Everything happens in new mount, network and pid namespaces, so it all goes when this process ends."""
    if os.getpid() != 1:
        isolate = ["unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        sys.exit(subprocess.run(["timeout", "-s", "KILL", "500", *isolate, sys.executable, SCRIPT, *sys.argv[1:]]).returncode)
    sh(
        "set -e; mount -t tmpfs none /run; touch /run/agent.toml; umask 077; head -c 32 /dev/urandom > /run/fleet.key;"
        "ip link add core0 type bridge; ip link set core0 up"
    )
    code = judge(lambda: not case())
    if os.environ.get("SHOW_LOGS"):
        print(sh("cat /run/agents.log", False))
    sys.stdout.flush()
    for vm in Vm.every:
        vm.forget_sockets()
    os._exit(code)
