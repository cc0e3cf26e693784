#!/usr/bin/python3
# Status: open
# Fault: In a fleet of three, the error after a host's crash waits up to 11 s if the third host's agent is cut off.
# Harm: lookalike
# Rank: 58
# Needs: quiet
"""Three hosts. The agent of the third is cut off, while its VM goes on talking to one on the first. The second host
crashes. The partner's agent is well, but its error waits.

`control`: the third agent is not cut off.
"""

import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, sh, told

CUT = """table ip cut { chain in { type filter hook input priority 0; policy drop; };
chain out { type filter hook output priority 0; policy drop; }; }"""


def case():
    one, two, three = (Host(n, peers=(1, 2, 3)) for n in (1, 2, 3))
    client, server, other = (Vm(f"vm{n}", h, f"10.0.0.{n}").add() for n, h in enumerate((one, two, three), 1))
    server("serve()"), client("serve()")
    need(client("dial('c', '10.0.0.2')") == other("dial('c', '10.0.0.1')") == "ok", "no connections")
    other("background('t', lambda: [(talk('c'), time.sleep(0.01)) for _ in range(5000)])"), client("block('c')")
    time.sleep(3)
    if not CONTROL:
        sh(f"ip netns exec {three.ns} nft '{CUT}'")
    time.sleep(1.1)
    two.crash()
    crashed = server.crash()
    end = client("outcome('c', 20)")
    need(end is not None, "no error came at all")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


run(case)
