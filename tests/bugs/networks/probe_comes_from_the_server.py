#!/usr/bin/python3
# Status: fixed
"""A client's firewall loses its table while its connections are on rings. The agent's probes may come from
the server's end, which that firewall drops, so an answer that spills over TCP never arrives.

Each VM is a client of the other within one channel, so that neither side of it will do for all probes.
`control` leaves the table alone.
"""

from rig.pair import CONTROL, End, run
from scenarios.walls import ANSWER, before_agent_hears, dial, send_request, start_answer, wall_in_vm
from scenarios.walls import flush_table  # noqa: F401 (for the lines that are run)


def main():
    ends = {vm: End(vm) for vm in ("vm0", "vm1")}
    for vm, end in ends.items():
        wall_in_vm(vm)
        end("open('/proc/sys/net/netfilter/nf_conntrack_tcp_timeout_established', 'w').write('9')")
    pairs = ("vm0", "vm1"), ("vm1", "vm0")
    for client, server in pairs:
        dial(ends[client], ends[server], server)
    with before_agent_hears():
        for end in ends.values():
            CONTROL or end("flush_table()")
        for client, server in pairs:
            send_request(ends[client], ends[server])
    for client, server in pairs:
        start_answer(ends[client], ends[server])
    came = [end("answer(18)") for end in ends.values()]
    print("the answers were", came)
    return came != [ANSWER] * 2


run(main)
