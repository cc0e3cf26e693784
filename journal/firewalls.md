# Keeping a firewall's memory of a connection on rings

The probe now also decides whether a connection may keep its rings: see [rings obey the network](rings-obey-the-network.md).

## The problem

While a connection is on rings its TCP connection is silent. A stateful firewall forgets it, and refuses its
packets when a migration sends it back. With conntrack's timeout at 6 s, loose tracking off and 13 s on rings,
the connection was reset as soon as the host was drained. That run is still the control in the test.

## Options

| Option | Why not, or why |
|---|---|
| The guest turns on `SO_KEEPALIVE` | Not built. The program can see it, and unanswered probes would end a connection whose peer is only paused. |
| The agent refreshes the conntrack entry over netlink | Not built. It reaches only the tables that the agent knows of. |
| The agent has the socket send one window probe | Chosen. Every firewall on the way sees a real packet, and its answer. |

Setting `TCP_REPAIR` to off sends that probe even on a socket that was never in repair mode. Its one side effect
is to clear `SO_REUSEADDR`, which the agent puts back. The socket is borrowed under the same handshake as for
linger, so that the loan does not outlast the program's `close`.

Every connection on rings gets one. At first only those that had used their rings since the last probe did, which
[lost connections with a slow heartbeat](bugs/firewall_forgets_slow_heartbeat.md).

## What failed

The interval follows the conntrack timeouts of the host and both VMs, so that nobody has to tune it. At first the
agent opened that file in `/proc/sys/net` for each VM at each tick, on the guess of 10 us a time. With 2,560
namespaces on one machine, each lookup walks a chain with an entry for every namespace, under locks. The 64 agents
used 1,077 CPU-seconds in 3 minutes, and their supervisors killed them as hung. The files now stay open.
