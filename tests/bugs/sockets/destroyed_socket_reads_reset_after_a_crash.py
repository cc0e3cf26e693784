#!/usr/bin/python3
# Status: open
# Fault: After a peer's crash, a socket that `ss -K` destroys gives `ECONNRESET` in place of `ECONNABORTED`.
# Harm: results
# Rank: 30
# Why: The agent ends a dead peer's connections just as `ss -K` does.
"""In a VM that has once lost a connection to a crash, `ss -K` gives ECONNRESET where TCP gives ECONNABORTED.

`control` leaves the crash out.
"""

from rig.pair import CONTROL, End, NotSetUp, connect, nw, run


def main():
    a = End("vm0")
    if not CONTROL:
        connect(a, End("vm1"))
        nw("lab", "crash", "vm1")
        if a("c.recv(1)") != "ECONNRESET":
            raise NotSetUp("the crash gave no error")
    far = End("vm2")
    connect(a, far, "vm2", rounds=300)
    nw("lab", "exec", "--plain", "vm0", "--", "ss", "-K", "dst", nw("lab", "addr", "vm2"))
    print("after ss -K the read gave", got := a("c.recv(1)"))
    return got != "ECONNABORTED"


run(main)
