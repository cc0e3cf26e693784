"""Service addresses that the firewall does not make: socket hooks, and IPVS."""

import secrets
import subprocess
from pathlib import Path

import pytest
from agent_helpers import ECHO_PEER, PORT, LoneAgent, wait_for_path
from emulator import run_on_debians_kernel
from harness import NEARWIRE, PYTHON, TEST_BIN, wait_until
from test_agent_networks import SERVICE, start_echo, two_vms


@pytest.fixture
def cgroup():
    [mount] = [line.split()[1] for line in open("/proc/self/mounts") if line.split()[2] == "cgroup2"]
    made = Path(mount, f"nearwire-hooks-{secrets.token_hex(4)}")
    made.mkdir()
    yield made
    wait_until(lambda: "populated 0" in (made / "cgroup.events").read_text(), "the cgroup to empty")
    made.rmdir()


@pytest.mark.parametrize("first_to_offer", ["a", "b"])
def test_socket_hooks(folder, cgroup, first_to_offer):
    with LoneAgent(folder) as agent:
        two_vms(agent)
        agent.run("sh", "-ec", f"""mkdir /run/bpf; mount -t bpf bpf /run/bpf
            bpftool prog loadall {TEST_BIN}/socket_hooks.bpf.o /run/bpf/all
            for hook in connect4 getpeername4; do
              bpftool cgroup attach {cgroup} $hook pinned /run/bpf/all/$hook
            done""")
        latecomer = "b" if first_to_offer == "a" else "a"
        agent.cli("vm", "remove", latecomer)
        peer = [NEARWIRE, "run", "--", PYTHON, ECHO_PEER, PORT]
        agent.start("ip", "netns", "exec", "b", *peer).wait_for_output("listening")
        join = ["sh", "-c", f'echo 0 >{cgroup}/cgroup.procs; exec "$@"', "-", "nsenter", "--net=/run/netns/a"]
        client = agent.start(*join, *peer, SERVICE[4], stdin=subprocess.PIPE)
        wait_until(lambda: agent.status()["offers"] == 1, "the first offer")
        agent.cli("vm", "add", latecomer, "--netns", f"/run/netns/{latecomer}")
        wait_for_path(agent, "a", "shm")
        client.finish()


def test_ipvs_on_a_kernel_that_has_it():
    pytest_there = ["env", f"PYTHONPATH={ECHO_PEER.parent}", PYTHON, "-B", "-m", "pytest", "-q", __file__]
    assert run_on_debians_kernel(*pytest_there, "-k", "under_emulation") == 0


@pytest.mark.skipif(not Path("/session").exists(), reason="for the emulated machine only")
def test_ipvs_under_emulation(folder):
    """As kube-proxy sets it up."""
    with LoneAgent(folder) as agent:
        two_vms(agent)
        agent.run("sh", "-ec", f"""ip address add {SERVICE[4]} dev lo
            nft 'table ip t {{ chain c {{ type filter hook forward priority 0; ct state invalid drop; }}; }}'
            ipvsadm --add-service --tcp-service {SERVICE[4]}:80 --scheduler rr
            ipvsadm --add-server --tcp-service {SERVICE[4]}:80 --real-server 10.0.2.2:{PORT} --masquerading
            sysctl net.ipv4.vs.conntrack=1""")
        client = start_echo(agent, SERVICE[4], 80)
        assert SERVICE[4] in wait_for_path(agent, "a", "shm")["remote"]
        client.finish()
