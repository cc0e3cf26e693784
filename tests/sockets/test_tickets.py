"""What the kernel's programs say of a connection's ends (src/protocol/wire/ticket.h)."""

import json
import subprocess
from pathlib import Path

import pytest
from harness import BUILD, PYTHON, Lab

CASES = Path(__file__).with_name("ticket_cases.py")
NETWORKS = ["direct", "ipv6", "mapped", "translated", "proxied", "syn_cookies", "deferred"]


@pytest.fixture(scope="module")
def one_lab():
    with Lab(2, 1) as lab:
        yield lab


def cgroup_of(lab):
    return json.loads(lab.cli("lab", "list", "--json").stdout)["cgroup"]


def programs_on(cgroup):
    listed = subprocess.check_output(["bpftool", "--json", "cgroup", "show", cgroup])
    return sorted(program["name"] for program in json.loads(listed))


@pytest.mark.parametrize("case", [*NETWORKS, "names", "unsigned", "counts", "options", "other_questions"])
def test_a_ticket_is_true(one_lab, case):
    one_lab.run("vm0", PYTHON, CASES, case, plain=True)


def test_ipvs(one_lab):
    if not Path("/proc/net/ip_vs").exists() and subprocess.run(["modprobe", "-q", "ip_vs"]).returncode != 0:
        pytest.skip("this kernel has no IPVS")
    one_lab.run("vm0", PYTHON, CASES, "ipvs", plain=True)


def test_agents_share_one_pair_of_programs(one_lab):
    one_lab.cli("agent", "reload", "--state-dir", one_lab.state_folder("host0"))
    assert programs_on(cgroup_of(one_lab)) == ["nearwire_greet2", "nearwire_reply2"]


def test_beside_another_program(lab, folder):
    pins = folder / "pins"
    pins.mkdir()
    attach = f"bpftool cgroup attach {cgroup_of(lab)} sock_ops pinned {pins}/enrol multi"
    load = f"mount -t bpf bpf {pins}; bpftool prog loadall {BUILD}/bpf/sockmap.bpf.o {pins}"
    subprocess.run(["unshare", "--mount", "sh", "-ec", f"{load}; {attach}"], check=True)
    assert len(programs_on(cgroup_of(lab))) == 3
    lab.run("vm0", PYTHON, CASES, "direct", plain=True)


def test_the_operator_is_told_of_a_cgroup_that_is_not_there(make_lab):
    lab = make_lab(1, 1, up_args=["--set", "cgroup=/nowhere"])
    assert "/nowhere" in json.loads(lab.cli("status", "--json").stdout)["hosts"][0]["tickets_refusal"]
    assert "/nowhere" in lab.cli("doctor", check=False).stdout


def test_the_commands_detach_and_attach(lab):
    where = ["--cgroup", cgroup_of(lab)]
    assert "drain" in lab.cli("tickets", "detach", *where, check=False).stderr
    lab.cli("agent", "drain")
    lab.cli("tickets", "detach", *where)
    assert b"nearwire" not in subprocess.check_output(["bpftool", "cgroup", "show", cgroup_of(lab)])
    assert "has no programs for tickets" in lab.cli("doctor", check=False).stdout
    for _ in range(2):
        lab.cli("tickets", "attach", *where)
    assert programs_on(cgroup_of(lab)) == ["nearwire_greet2", "nearwire_reply2"]
    lab.run("vm0", PYTHON, CASES, "direct", plain=True)
