"""Service addresses that socket hooks make, as Cilium's do."""

import secrets
import subprocess
from pathlib import Path

import pytest
from agent_helpers import ECHO_PEER, PORT, LoneAgent, wait_for_path
from harness import BUILD, NEARWIRE, PYTHON, wait_until
from test_agent_networks import SERVICE, two_vms


@pytest.fixture
def cgroup():
    mounts = [line.split() for line in open("/proc/self/mounts", errors="replace")]
    [mount] = [fields[1] for fields in mounts if fields[2] == "cgroup2"]
    made = Path(mount, f"nearwire-hooks-{secrets.token_hex(4)}")
    made.mkdir()
    yield made
    wait_until(lambda: "populated 0" in (made / "cgroup.events").read_text(), "the cgroup to empty")
    made.rmdir()


def attach_hooks(agent, cgroup):
    """Returns the words that start a program under them, in the VM a."""
    agent.run("sh", "-ec", f"""mkdir /run/bpf; mount -t bpf bpf /run/bpf
        bpftool prog loadall {BUILD}/bpf/socket_hooks.bpf.o /run/bpf/all
        for hook in connect4 getpeername4; do
          bpftool cgroup attach {cgroup} $hook pinned /run/bpf/all/$hook
        done""")
    return ["sh", "-c", f'echo 0 >{cgroup}/cgroup.procs; exec "$@"', "-", "nsenter", "--net=/run/netns/a"]


@pytest.mark.parametrize("first_to_offer", ["a", "b"])
def test_socket_hooks(folder, cgroup, first_to_offer):
    with LoneAgent(folder) as agent:
        two_vms(agent)
        join = attach_hooks(agent, cgroup)
        latecomer = "b" if first_to_offer == "a" else "a"
        agent.cli("vm", "remove", latecomer)
        peer = [NEARWIRE, "run", "--", PYTHON, ECHO_PEER, PORT]
        agent.start("ip", "netns", "exec", "b", *peer).wait_for_output("listening")
        client = agent.start(*join, *peer, SERVICE[4], stdin=subprocess.PIPE)
        wait_until(lambda: agent.status()["offers"] == 1, "the first offer")
        agent.cli("vm", "add", latecomer, "--netns", f"/run/netns/{latecomer}")
        wait_for_path(agent, "a", "shm")
        client.finish()


@pytest.mark.parametrize("path", ["shm", "tcp"])
def test_a_backends_crash_reaches_its_client_through_the_hooks(folder, cgroup, path):
    with LoneAgent(folder) as agent:
        two_vms(agent)
        agent.cli("agent", "drain" if path == "tcp" else "undrain")
        peer = [NEARWIRE, "run", "--", PYTHON, ECHO_PEER, PORT]
        server = agent.start("ip", "netns", "exec", "b", *peer)
        server.wait_for_output("listening")
        client = agent.start(*attach_hooks(agent, cgroup), *peer, SERVICE[4], stdin=subprocess.PIPE)
        wait_for_path(agent, "a", path)
        agent.run("ip", "-n", "b", "link", "set", "eth0", "down")
        agent.cli("vm", "remove", "b", "--crashed")
        assert client.wait(10) != 0
        assert "ConnectionResetError" in client.output() or "BrokenPipeError" in client.output()
