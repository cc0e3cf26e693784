# The agent's keepalive drew a reset where routes depend on ports, the type of service or a cgroup

A model found it, by reading the cure for [another wrong route](question_takes_wrong_route_and_resets.md). Release 0.3.0 did not
have it. The script lost 8 of 18 sound connections, two of them to a route with two next hops, which nobody had thought of.

**Cause.** The kernel routes a raw packet with no ports, and its firewall sees the agent as the sender. The keepalive left by
another link and was masqueraded, and the socket believed the peer's reset.

**Fix.** The keepalive takes the socket's type of service. Where a VM has any rule of its own, or several next hops to the peer, it
also acknowledges two bytes too few. A living peer answers that as before, but the reset that it draws is out of the socket's window.
The agent then gives the socket a keepalive in its peer's name, over `lo`. The socket's answer goes by its own route, and only a
reset to that counts.

| Option | Why not |
|---|---|
| Do that in every VM | It needs `lo` to be up and open, and it uses up the socket's one answer in 500 ms |
| Ask the kernel for the route with the ports, and send to that next hop | It misses the marks that a firewall gives by cgroup |
| Borrow the socket, and have it send a window probe | That takes its lock, fails once it is half closed, and would end the repair mode of a hand-back |

A keepalive that goes astray still gets no answer. So such a connection is lost if its peer is wrongly reported dead, as in 0.3.0.

**Test.** `tests/bugs/networks/question_ignores_ports_and_cgroups.py` shows it. It marks by group, which a firewall reads from the
sending socket just as it reads a cgroup.

The script's first form failed in 6 runs of 600, and once in CI, through a fault of its own. Its server chose the connections to lose by the client's port alone.
Two addresses can have the same port, and each of those 6 runs had such a pair, so the server had lost a connection that was meant to stay. It now chooses by address and port.
With the ports forced to clash, the first form fails and this one passes. Our first guess was a race in the agent, because the connection that CI named was the first to be dialled.
