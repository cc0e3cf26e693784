#!/usr/bin/python3
"""A server has taken a dead VM's address. A client connects, and all that it sends after its SYN is lost for a while.
Its agent is reloaded and asks the server's, which finds no socket yet. The connection is reset.

`control`: the agent is not reloaded.
"""

import time

from hosts import CONTROL, Host, Vm, need, run

ONLY_SYN = "table ip lose { chain in { type filter hook input priority 0; tcp flags & syn == 0 drop; }; }"


def case():
    one, two = Host(1), Host(2)
    client, old = Vm("client", one, "10.0.0.1").add(), Vm("old", two, "10.0.0.2").add()
    time.sleep(1)
    old.crash()
    time.sleep(0.5)
    server = Vm("server", two, "10.0.0.2").add()
    server("serve()"), server.sh(f"nft '{ONLY_SYN}'")
    client("S.update(c=socket.create_connection(('10.0.0.2', 7000), 5))")
    need("SYN-RECV" in server.sh("ss -tan"), "the handshake has ended")
    time.sleep(0.2)
    if not CONTROL:
        one.nw("agent reload")
    time.sleep(5)
    server.sh("nft flush ruleset")
    said = client("talk('c')")
    print("expected: ok; came:", said)
    return said == "ok"


run(case)
