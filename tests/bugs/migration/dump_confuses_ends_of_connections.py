#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
# Needs: debian-kernel
"""CRIU alone dumps and restores a client that has never called its agent. Its connections were reset with bytes unread, or had a
FIN before their reset. One more is aborted between the departure and the dump. Each must read as it would with no dump.
"""

from scenarios.ended_connections import abort_the_last, client, conclude, folder, host

OPTIONS = f"--tcp-established --network-lock nftables -D {folder}/images -o log || (grep Error {folder}/images/log >&2; false)"

host.nearwire(f"vm depart b --images {folder}/images")
abort_the_last()
host.inside("b", f"criu dump -t {client.pid} {OPTIONS}")
client.wait()
host.inside("b", f"criu restore -d {OPTIONS}")
host.nearwire(f"vm arrive b --netns /run/netns/{host.ns['b']} --images {folder}/images")
conclude()
