"""A state folder that a release wrote must open whole in today's agent."""

import gzip
import json
from pathlib import Path

import pytest
from agent_helpers import LoneAgent
from harness import PYTHON, Process, wait_until

# The pairings, ring bytes and TCP bytes of the host, vm0 and vm1. Release 0.2.0 has the formats of 0.1.0.
COUNTS = {
    "0.1.0": [[3, 202340, 2786], [3, 24680, 369], [3, 177660, 2417]],
    "0.3.0": [[1, 2044000, 20000], [1, 1022000, 10000], [1, 1022000, 10000]],
}
HOLD_NAMESPACE = """
import signal, socket, sys
SO_NETNS_COOKIE = 71
cookie = socket.socket().getsockopt(socket.SOL_SOCKET, SO_NETNS_COOKIE, 8)
print(int.from_bytes(cookie, sys.byteorder), flush=True)
signal.pause()
"""


def bring_to_this_boot(state, holders):
    """Changes only what names a boot, a namespace or a process."""
    state["boot"] = Path("/proc/sys/kernel/random/boot_id").read_text()
    for vm, holder in zip(state["vms"], holders, strict=True):
        vm["netns_cookie"] = int(wait_until(holder.output, "a namespace"))
        vm["spec"] |= {"netns": f"/proc/{holder.pid}/ns/net", "pid": holder.pid}


@pytest.mark.parametrize("release", COUNTS)
def test_a_release_s_vms_switches_and_totals_are_all_there(folder, release):
    released = Path(__file__).with_name(f"state-{release}")
    state = json.loads((released / "state.json").read_text())
    holders = [Process(["unshare", "--net", PYTHON, "-c", HOLD_NAMESPACE]) for _ in state["vms"]]
    try:
        bring_to_this_boot(state, holders)
        (folder / "state").mkdir()
        (folder / "state/state.json").write_text(json.dumps(state))
        (folder / "state/totals").write_bytes(gzip.decompress((released / "totals.gz").read_bytes()))
        with LoneAgent(folder) as agent:
            status = agent.status()
            assert '"level":"info"' in agent.process.output() and "warning" not in agent.process.output()
    finally:
        for holder in holders:
            holder.kill_group()

    for found, stored in zip(status["vms"], state["vms"], strict=True):
        assert {name: found[name] for name in stored["spec"]} == stored["spec"]
    places = [(vm["state"], vm["destination"]) for vm in status["vms"]]
    assert places == [("present", ""), ("present", ""), ("departed", "host1")]
    switches = [status[name] for name in ("budget_bytes", "drained", "tcp_vms", "tcp_ports")]
    assert switches == [96 << 20, True, ["vm1"], [22]]

    def counts(totals):
        return [totals[name] for name in ("paired_connections", "shm_bytes", "tcp_bytes")]

    totals = status["totals"], status["vm_totals"]["vm0"], status["vm_totals"]["vm1"]
    assert [counts(each) for each in totals] == COUNTS[release]
