# A third VM's routes sent the host's writes to TCP

It came with [the rule that a write proves the network](../a-write-proves-the-network.md). A model found it, as an independent tester.

**How it showed.** A VM with no connection changed 1,000 routes ten times a second. All 16 requests of two other VMs, 0.3 s apart, then went over TCP. No byte was harmed.

**Cause.** All namespaces shared the agent's two netlink sockets. A burst overflowed one, and lost events counted as a change of the whole host. A flush of conntrack's table could do the same, and so could a namespace that was no VM's.

**Fix.** The host and each VM have two sockets of their own, which hear only that namespace. So lost events are a change of that namespace alone. The agent no longer gives namespaces ids, and needs no `CAP_NET_BROADCAST`.

**Cost.** The agent has two more descriptors for each VM. The kernel passes over one more socket for each VM at every event of these kinds. We did not measure that.
Each subscription walks all the machine's others too. With sockets for 1,000 idle VMs a reload took 2.4 to 4.8 s against 1.5 to 2.1, so on such a host only VMs with sessions get them. A thousand of those would still pay that.

| Option | Why it was not built |
|---|---|
| Answer lost events with probes alone | One VM could then delay another's block, and have its idle connections probed |
| A larger buffer | It only moves the limit, and the agent's loop must read all that it holds |
| A socket of its own for a noisy namespace only | The shared socket would still hear it, unless the namespace lost its id, which the kernel does not allow |

**Test.** `tests/bugs/networks/third_vms_routes_send_host_to_tcp.py`.

A VM gets its sockets when it is added, or from its first session on if the host has over 128. With all of them put off, `chaos` saw the agents end with more descriptors than they had begun with.
