#!/usr/bin/python3 -B
"""An agent is reloaded with 12,000 idle connections between its VMs, and again with 120,000. The second
reload should take about ten times the CPU time of the first, and under fifteen times.

Usage: NEARWIRE=build/bin/nearwire measure_reloads.py
"""

import json
import resource
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from rig.lab import conclude_in_lab, lab  # noqa: E402
from rig.pair import End, nw, obey  # noqa: E402

PAIRS, PORTS = 8, 8


def seconds_until_calm(action):
    """The agent's CPU time, from the action until it has been nearly idle for 2 s."""
    stat = Path(json.loads(lab("list", "--json"))["cgroup"], "host0/cpu.stat")
    samples = [int(stat.read_text().split()[1]) / 1e6]
    action()
    while len(samples) < 3 or (samples[-1] - samples[-3] > 0.3 and len(samples) < 90):
        time.sleep(1)
        samples.append(int(stat.read_text().split()[1]) / 1e6)
    return samples[-1] - samples[0]


def main():
    pairs, address = [(End("vm0"), End(f"vm{1 + each}")) for each in range(PAIRS)], lab("addr", "vm0")
    for server, client in pairs:
        listener = "socket.create_server(('', 0), backlog=4096)"
        server(f"held, listeners = [], [{listener} for _ in range({PORTS})]\n0")
        client(f"held, ports = [], {server('[each.getsockname()[1] for each in listeners]')}\n0")
    costs = []
    for more in 1500, 13500:
        for server, client in pairs:
            server.tell(f"held += [listeners[k % {PORTS}].accept() for k in range({more})]\n0")
            connection = f"socket.create_connection(({address!r}, ports[k % {PORTS}]))"
            client(f"held += [{connection} for k in range({more})]\n0")
            server.hear()
        seconds_until_calm(lambda: None)
        costs.append(seconds_until_calm(lambda: nw("agent", "reload")))
    print("the reloads took {:.2f} and {:.2f} s of CPU time".format(*costs))
    return costs[1] > 15 * max(costs[0], 0.1)


resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
obey() if "role" in sys.argv else conclude_in_lab(main, 1, 1 + PAIRS)
