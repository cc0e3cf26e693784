# A third VM's routes send the host's writes to TCP

It is open, and came with [the rule that a write proves the network](../a-write-proves-the-network.md). A model found it, as an independent tester.

**How it shows.** A VM with no connection changes 1,000 routes ten times a second. All 16 requests of two other VMs, 0.3 s apart, then go over TCP. No byte is harmed.

**Cause.** All namespaces share the agent's two netlink sockets. A burst overflows one, and lost events count as a change of the whole host.

| Option | Why it was not built |
|---|---|
| Answer lost events with probes alone | One VM could then delay another's block, and have its idle connections probed |
| A larger buffer | It only moves the limit, and the agent's loop must read all that it holds |
| A socket of its own for a noisy namespace | The shared socket would still hear it, unless the namespace lost its id, which the kernel does not allow |

**Test.** `tests/bugs/networks/third_vms_routes_send_host_to_tcp.py` shows it, and is marked as open.
