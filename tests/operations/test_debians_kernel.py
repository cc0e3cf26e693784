"""What only Debian's own kernel shows: it has IPVS, and one lock for all of sock_diag."""

import time
from pathlib import Path

import pytest
from agent_helpers import ECHO_PEER, PORT, LoneAgent, host0, wait_for_path
from emulator import run_on_debians_kernel
from harness import PYTHON
from test_agent_networks import SERVICE, start_echo, two_vms
from test_agent_stalls import SLOW_PAGE, has_stuck_thread
from test_figures import BURST, TALK, burst, start_asker, status

EMULATED = pytest.mark.skipif(not Path("/session").exists(), reason="for the emulated machine only")
SECONDS_BETWEEN_READINGS = 10


def test_all_of_these_there():
    pytest_there = ["env", f"PYTHONPATH={ECHO_PEER.parent}", PYTHON, "-B", "-m", "pytest", "-q", __file__]
    assert run_on_debians_kernel(*pytest_there, "-k", "under_emulation") == 0


@EMULATED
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


@EMULATED
def test_figures_come_when_asked_for_and_no_locked_socket_is_touched_unasked_under_emulation(lab):
    lab.serve("vm1", PORT, *TALK, "serve", plain=True)
    asker = start_asker(lab, "vm0", lab.addr("vm1"), plain=True)
    burst(asker)
    assert status(lab)["vms"]["vm0"]["local_tcp_bytes"] == BURST
    worker = host0(lab)["worker_pid"]
    burst(asker)
    stuck = lab.start("vm0", PYTHON, "-c", SLOW_PAGE, asker.pid, 3, plain=True)
    stuck.wait_for_output("stuck")
    time.sleep(SECONDS_BETWEEN_READINGS + 1)
    assert not has_stuck_thread(worker)
    stuck.kill_group()
