#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
# Needs: debian-kernel
"""CRIU alone dumps and restores a client. Its connections were reset with bytes unread, or had a
FIN before their reset. One more is aborted between the departure and the dump. Each must read as it would with no dump.
"""

from scenarios.ended_connections import abort_the_last, conclude, dump_and_restore, folder, host

host.nearwire(f"vm depart b --images {folder}/images")
abort_the_last()
dump_and_restore()
host.nearwire(f"vm arrive b --netns /run/netns/{host.ns['b']} --images {folder}/images")
conclude()
