#!/usr/bin/python3
# Status: open
# Fault: In a VM that cannot dial its own address, a killed writer's last bytes reach only the process that has the ring, unless that has `CAP_NET_ADMIN`. The socket's next holder gets an error.
# Harm: bytes
# Rank: 75
# Why: Only a packet or the repair mode can put bytes into a socket.
"""A server sends its last words and is killed. Its client is not root, and its VM's loopback link is down. The client's child reads.

In `control` the link stays up.
"""

from rig.commands import nw
from rig.pair import CONTROL, run
from rig.verdict import need
from scenarios.last_words import WHOLE, client_of_killed_server, is_cut


def main():
    client = client_of_killed_server()
    client("os.setuid(65534)")
    CONTROL or nw("lab", "exec", "--plain", "vm0", "--", "ip", "link", "set", "lo", "down")
    came = client("start_child(lambda: read(c))()")
    need(came == WHOLE or came[1] != "EOF", "that is a worse bug than this one")
    return is_cut("the child read", came)


run(main)
