"""A server has taken a dead VM's address, so a new worker doubts each silent connection to it."""

import time

from rig.hosts import CONTROL, Host, Vm, need

ONLY_SYN = "table ip lose { chain in { type filter hook input priority 0; tcp flags & syn == 0 drop; }; }"


def next_owner(is_first=False):
    """Returns a client and that server. With `is_first`, the dead VM had another address."""
    one, two = Host(1), Host(2)
    client, old = Vm("client", one, "10.0.0.1").add(), Vm("old", two, "10.0.0.3" if is_first else "10.0.0.2").add()
    time.sleep(1)
    old.crash()
    time.sleep(0.5)
    return client, Vm("server", two, "10.0.0.2").add()


def connect_and_reload(client, server):
    client("S.update(c=socket.create_connection(('10.0.0.2', 7000), 5))")
    need("SYN-RECV" in server.sh("ss -tan"), "the handshake has ended")
    time.sleep(0.2)
    if not CONTROL:
        client.host.nw("agent reload")


def verdict(client):
    said = client("talk('c')")
    print("expected: ok; came:", said)
    return said == "ok"


def answer_after_loss(seconds, silence):
    """All that the client sends after its SYN is lost for `seconds`. It stays silent for a while longer."""
    client, server = next_owner()
    server("serve()"), server.sh(f"nft '{ONLY_SYN}'")
    connect_and_reload(client, server)
    time.sleep(seconds)
    server.sh("nft flush ruleset")
    time.sleep(silence)
    return verdict(client)
