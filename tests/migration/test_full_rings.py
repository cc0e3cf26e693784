"""A VM leaves, or an end is killed, while 256 KiB are unread in each ring. No end makes a call meanwhile."""

import json
import signal
import subprocess

import pytest

from harness import PYTHON, Lab, wait_until

BURST = 256 << 10

# Takes an address, or listens. Then it prints the value of each line of its input.
END = """
import fcntl, json, os, random, socket, struct, sys, termios
calls = len(sys.argv) > 1
c = socket.create_connection((sys.argv[1], 7000)) if calls else socket.create_server(("", 7000)).accept()[0]
c.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
PERIOD = 1_000_003
own, peers = (memoryview(random.Random(side).randbytes(PERIOD) * 2) for side in (calls, not calls))
sent = got = 0
def send(count):
    global sent
    try:
        count = c.send(own[sent % PERIOD :][:count], socket.MSG_DONTWAIT)
    except BlockingIOError:
        return 0
    sent += count
    return count
def fill():
    while send(65536): pass
def receive(total):
    global got
    while got < total:
        part = c.recv(min(total - got, PERIOD))
        assert part and part == peers[got % PERIOD :][: len(part)], (got, len(part))
        got += len(part)
    return got
def unread_in_ring():
    in_kernel = struct.unpack("I", c.getsockopt(socket.SOL_SOCKET, 55, 4))[0]  # SO_MEMINFO
    return 0 if in_kernel else struct.unpack("I", fcntl.ioctl(c, termios.FIONREAD, bytes(4)))[0]
for line in sys.stdin: print(json.dumps(eval(line)), flush=True)
"""


class Pair:
    def __init__(self, lab):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.ends = [lab.serve("vm0", 7000, PYTHON, "-c", END, **pipes)]
        self.ends.append(lab.start("vm1", PYTHON, "-c", END, lab.addr("vm0"), **pipes))

    def ask(self, *lines):
        """With one line, both ends get it."""
        for end, line in zip(self.ends, lines * 2):
            print(line, file=end.stdin, flush=True)
        return [json.loads(end.stdout.readline()) for end in self.ends]

    def read_all(self):
        self.ask(*(f"receive({total})" for total in reversed(self.ask("sent"))))

    def try_to_load_rings(self):
        self.read_all()
        self.ask("len([(send(1), receive(got + 1)) for _ in range(200)])")
        for _ in range(4):
            self.ask(f"send({BURST // 4})")
        return self.ask("unread_in_ring()") == [BURST, BURST]

    def signal(self, number):
        for end in self.ends:
            end.send_signal(number)


def nothing(_lab, _pair):
    pass


def fill_send_buffers(_lab, pair):
    pair.ask("fill()")


def shrink_receive_buffers(_lab, pair):
    pair.ask("c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)")


def stop_programs(_lab, pair):
    pair.signal(signal.SIGSTOP)


def kill_agent(lab, _pair):
    lab.cli("lab", "kill-agent", "host0")


def kill_agent_at(call, lab, pair):
    status = json.loads(lab.cli("status", "--json", "--state-dir", lab.state_folder("host0")).stdout)
    sockets = [f"-Psocket:[{inode}]" for inode in pair.ask("os.fstat(c.fileno()).st_ino")]
    words = ["-f", *sockets, f"-einject={call}:signal=KILL", f"-p{status['hosts'][0]['worker_pid']}"]
    tracer = lab.start("vm0", "strace", *words, plain=True)
    tracer.wait_for_output("attached")
    return tracer


def kill_agent_before_its_send(lab, pair):
    return kill_agent_at("sendmsg", lab, pair)


def kill_agent_after_its_send(lab, pair):
    return kill_agent_at("setsockopt", lab, pair)


TROUBLES = [nothing, fill_send_buffers, shrink_receive_buffers, stop_programs]
TROUBLES += [kill_agent, kill_agent_before_its_send, kill_agent_after_its_send]


@pytest.mark.parametrize("flags", [[], ["--freeze-first"]], ids=["sealed_first", "frozen_first"])
@pytest.mark.parametrize("trouble", TROUBLES)
def test_both_rings_arrive(trouble, flags):
    with Lab(hosts=2, vms=2) as lab:
        pair = Pair(lab)
        wait_until(pair.try_to_load_rings, "256 KiB in each ring", 120)
        tracer = trouble(lab, pair)
        lab.migrate("vm1", "host1", *flags)
        lab.verify()
        tracer and tracer.wait_for_output("SIGKILL")
        pair.signal(signal.SIGCONT)
        pair.read_all()
        lab.migrate("vm1", "host0")
        wait_until(pair.try_to_load_rings, "256 KiB in each ring again", 120)
        pair.ask("c.shutdown(socket.SHUT_WR)")
        pair.read_all()
        assert pair.ask("len(c.recv(1))") == [0, 0]


def move_reader(lab, kill):
    kill()
    lab.migrate("vm0", "host1")


def freeze_agent(lab, kill):
    lab.cli("lab", "pause", "host0")
    kill()


def drop_the_reset(lab, kill):
    """TCP would send its FIN again, but a reset is sent once."""
    rule = "table inet outage { chain in { type filter hook input priority 0; meta l4proto tcp drop; }; }"
    lab.run("vm0", "nft", rule, plain=True)
    kill()
    lab.run("vm0", "nft", "delete table inet outage", plain=True)


@pytest.mark.parametrize("trouble", [move_reader, freeze_agent, drop_the_reset])
def test_a_killed_writers_ring_arrives_before_a_clean_end(trouble):
    with Lab(hosts=2, vms=2) as lab:
        pair = Pair(lab)
        wait_until(pair.try_to_load_rings, "256 KiB in each ring", 120)
        sent = pair.ask("sent")
        pair.ask("0", f"receive({sent[0]})")
        writer = pair.ends.pop()
        trouble(lab, lambda: (writer.kill(), writer.wait()))
        assert pair.ask(f"receive({sent[1]}), len(c.recv(1))") == [[sent[1], 0]]
