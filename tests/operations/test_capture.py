"""tshark reassembles from `nearwire capture` exactly what was sent."""

import json
import re
import signal
import subprocess
from pathlib import Path

import pytest
from harness import NEARWIRE, PYTHON, Process, wait_until
from known_bytes import PORT, reply, request

PROGRAM = (PYTHON, Path(__file__).with_name("known_bytes.py"))


class Talk:
    """A client in vm0 whose first connection is on rings."""

    def __init__(self, lab, server="vm1", ipv6=False):
        self.lab, self.exchanges = lab, 0
        self.server = lab.serve(server, PORT + 1, *PROGRAM, "serve")
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.client = lab.start("vm0", *PROGRAM, "ask", lab.addr(server, ipv6), **pipes)
        self.reach_rings()

    def reach_rings(self):
        before = self.lab.totals()["shm_bytes"]
        wait_until(lambda: self(200, 20) and self.lab.totals()["shm_bytes"] > before + 8000, "rings", 60)

    def __call__(self, size, count, number=0, port=PORT):
        """Returns all that the client has sent, and all that it has received."""
        print(port, number, size, count, file=self.client.stdin, flush=True)
        assert self.client.stdout.readline() == "done\n", self.client.output()
        self.exchanges += count
        wait_until(lambda: self.server.output().count("answered") == self.exchanges, "the server's last call")
        return [b"".join(map(part, range(size, size + count))) for part in (request, reply)]

    def taps(self):
        pids = {each["pid"] for each in json.loads(self.lab.cli("ss", "--json").stdout)} - {0}
        return sum(Path(f"/proc/{pid}/maps").read_text().count("nearwire-tap") for pid in pids)


@pytest.fixture
def start(tmp_path):
    started = []

    def start(lab, *words):
        started.append(Process([NEARWIRE, "capture", *words, "-w", tmp_path / "file"], env=lab.env))
        started[-1].wait_for_output("Capturing")
        return started[-1]

    yield start
    for each in started:
        each.kill_group()


def finish(capture):
    """Returns the bytes captured and dropped."""
    capture.send_signal(signal.SIGINT)
    return tuple(map(int, re.search(r"(\d+) bytes captured, (\d+) bytes dropped", capture.finish()).groups()))


def tshark(file, *words):
    return subprocess.run(["tshark", "-nr", file, *words], capture_output=True, text=True, check=True).stdout


def followed(file, stream=0):
    lines = tshark(file, "-qz", f"follow,tcp,raw,{stream}").splitlines()
    lines = [line for line in lines if re.fullmatch(r"\t?[0-9a-f]+", line)]
    sides = ([line for line in lines if line.startswith("\t") == side] for side in (False, True))
    return [bytes.fromhex("".join(side)) for side in sides]


def joined(*talks):
    return [b"".join(side) for side in zip(*talks)]


@pytest.mark.parametrize("vm, server, ipv6", [("vm0", "vm1", 0), ("vm1", "vm1", 1), ("vm0", "vm0", 0)])
def test_the_stream_is_whole_and_stays_on_rings(make_lab, start, tmp_path, vm, server, ipv6):
    talk = Talk(lab := make_lab(1, 2), server, ipv6)
    capture = start(lab, vm)
    with lab.on_rings(share=0.5):
        sent = talk(1000, 300)
    sent = joined(sent, talk(200_000, 6))
    assert finish(capture) == (sum(map(len, sent)), 0)
    assert len(capture.output().splitlines()) == 2
    file = tmp_path / "file"
    assert file.read_bytes()[:4] == b"\n\r\r\n" and file.stat().st_mode & 0o077 == 0
    assert followed(file) == sent
    assert lab.addr(server, ipv6) in tshark(file, "-Y", f"tcp.dstport == {PORT}")
    talk(200, 1)
    assert talk.taps() == 0


def test_the_stream_is_whole_through_a_migration(lab, start, tmp_path):
    talk = Talk(lab)
    capture = start(lab, "vm1")
    before = talk(1000, 50)
    lab.migrate("vm1", "host1")
    sent = joined(before, talk(2000, 50))
    finish(capture)
    assert followed(tmp_path / "file") == sent


def test_a_forked_childs_connection_is_whole_and_other_ports_are_left_out(make_lab, start, tmp_path):
    talk = Talk(lab := make_lab(1, 2))
    capture = start(lab, "vm1", "--port", str(PORT + 1))
    talk(200, 5), talk(0, 0)
    sent = talk(1000, 100, number=1, port=PORT + 1)
    talk(500, 10, number=2)
    assert finish(capture) == (sum(map(len, sent)), 0)
    assert followed(tmp_path / "file") == sent


def test_a_stopped_capture_stalls_nobody_and_counts_what_it_drops(make_lab, start, tmp_path):
    talk = Talk(lab := make_lab(1, 2))
    capture = start(lab, "vm0")
    first = talk(5000, 1)
    wait_until(lambda: first[1] in (tmp_path / "file").read_bytes(), "the first reply in the file")
    capture.send_signal(signal.SIGSTOP)
    wait_until(lambda: ") T" in Path(f"/proc/{capture.pid}/stat").read_text(), "it to stop")
    sent = joined(first, talk(1_000_000, 6))
    capture.send_signal(signal.SIGCONT)
    captured, dropped = finish(capture)
    assert dropped > 0 and captured + dropped == sum(map(len, sent))


def test_a_killed_capture_leaves_no_tap(make_lab, start):
    talk = Talk(lab := make_lab(1, 2))
    capture = start(lab, "vm0")
    talk(200, 1)
    assert talk.taps() == 1
    capture.kill_group()
    wait_until(lambda: talk(200, 1) and talk.taps() == 0, "the tap to lapse", 120)


def test_bad_input_gets_a_clear_error(make_lab, start, tmp_path):
    talk = Talk(lab := make_lab(1, 2))
    other = tmp_path / "other"
    for words, error in (
        (["nobody", "-w", other], "there is no VM named nobody"),
        (["vm0"], "--write is required"),
        (["vm0", "-w", other, "--port", "0"], "not in range 1 to 65535"),
        (["vm0", "-w", tmp_path / "absent/file"], "No such file or directory"),
        (["vm0", "-w", "/dev/full"], "No space left on device"),
    ):
        refused = lab.cli("capture", *words, check=False)
        assert refused.returncode != 0 and error in refused.stderr, refused.stderr
    refused = lab.run("vm0", NEARWIRE, "capture", "vm0", "-w", "-", user="nobody", check=False)
    assert "only root" in refused.stderr
    assert lab.cli("capture", "vm0", "-w", "-", "--seconds", "0.1", text=False).stdout[:4] == b"\n\r\r\n"
    start(lab, "vm0")
    first = talk(5000, 1)
    wait_until(lambda: first[1] in (tmp_path / "file").read_bytes(), "the first reply in the file")
    assert "another capture" in lab.cli("capture", "vm0", "-w", other, check=False).stderr
    assert not other.exists()
