"""`nearwire assess` foretells the share that rings then carry."""

import json
import time
from pathlib import Path
from subprocess import PIPE

import pytest
from harness import PYTHON
from talk import PORT

TALK = (PYTHON, Path(__file__).with_name("talk.py"))


def start_traffic(lab, plain):
    """host0 has vm0 to vm2. Each second they send 0.8 MB to each other and 0.3 MB to host1."""
    programs = [lab.serve(vm, PORT, *TALK, "serve", plain=plain) for vm in ("vm1", "vm2", "vm3")]
    for vm, peer, *load in [
        ("vm0", "vm1", 1000, 200),
        ("vm1", "vm2", 500, 200),
        ("vm0", "vm2", 1000, 100, 1),  # a connection for each message
        ("vm0", "vm3", 1500, 200),
    ]:
        programs.append(lab.start(vm, *TALK, "pace", lab.addr(peer), *load, stdin=PIPE, plain=plain))
    for program in programs[3:]:
        program.wait_for_output("going")
    return programs


def test_the_foretold_share_is_the_real_one(make_lab):
    lab = make_lab(2, 3)
    namespaces = [lab.state_folder("host0").parents[1] / "netns" / vm for vm in ("vm0", "vm1", "vm2")]
    programs = start_traffic(lab, plain=True)
    report = json.loads(lab.cli("assess", "--json", "--seconds", 3, "--netns", *namespaces).stdout)
    pairs = [[(end["vm"], end["program"]) for end in pair["ends"]] for pair in report["pairs"]]
    assert sorted(pairs) == [[(vm, "python3") for vm in pair] for pair in (("vm0", "vm1"), ("vm1", "vm2"))]
    shares = {name: figures["byte_share"] for name, figures in report["classes"].items()}
    assert shares == pytest.approx({"rings": 6 / 11, "short": 2 / 11, "remote": 3 / 11, "host": 0}, abs=0.03)
    assert report["classes"]["short"]["messages"] / report["seconds"] == pytest.approx(200, rel=0.15)
    assert "python3" in lab.cli("assess", "--seconds", 0.5, "--netns", *namespaces).stdout
    for program in programs:
        program.kill_group()
        program.wait()

    def sent():
        totals = json.loads(lab.cli("status", "--json").stdout)["hosts"][0]["totals"]
        return totals["shm_bytes"], totals["tcp_bytes"]

    start_traffic(lab, plain=False)
    before = sent()
    time.sleep(3)
    on_rings, on_tcp = (now - then for now, then in zip(sent(), before))
    print(f"foretold {shares['rings']:.3f}, real {on_rings / (on_rings + on_tcp):.3f}")
    assert on_rings / (on_rings + on_tcp) == pytest.approx(shares["rings"], abs=0.03)
