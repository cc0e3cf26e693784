#!/usr/bin/python3
# Status: fixed
"""A server sends its last words and is killed, and its client's VM cannot dial itself: a firewall drops such packets, or the
loopback link is down. The client's child must read the words and an end of file, also if the client is killed.

In `control` the VM can dial itself.
"""

from rig.commands import nw
from rig.pair import CONTROL, run
from scenarios.last_words import client_of_killed_server, is_cut

WALL = "add table inet wall; add chain inet wall in { type filter hook input priority 0; }; add rule inet wall in iif lo drop"
CHANGES = ["nft", WALL], ["ip", "link", "set", "lo", "down"]
READS = "start_child(lambda: read(c))()", "os.fork() and os.kill(os.getpid(), signal.SIGKILL)\nread(c)"


def is_wrong(change):
    clients = [client_of_killed_server() for _ in READS]
    CONTROL or nw("lab", "exec", "--plain", "vm0", "--", *change)
    return any([is_cut(f"after {change[0]}, {read!r}", client(read)) for client, read in zip(clients, READS)])


run(lambda: any([is_wrong(change) for change in CHANGES]))
