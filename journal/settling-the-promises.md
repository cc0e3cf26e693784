# Settling what the manual promised

A model that wrote none of the code listed 43 places where the documents of release 0.3.0 promised less than the brief, or contradicted each other (X1 to X43).
It also listed seven promises or caveats that had been dropped (N84 to N90). Each has one of three ends here.

- **Fixed.** The product now keeps the promise.
- **Known fault.** The promise stands in [Reliability](../docs/guarantees.md), and the breach is listed there.
- **Stated.** It is a condition of use or a limit that breaks no promise, and the manual says so.

| Item | Subject | End |
|---|---|---|
| X1, X6, N86 | Second faults delay a crash's error | Known fault. The promise of 2 s has lost its "unless". Each row that is left has its argument, and most have [a pair of runs that look alike](lookalikes.md) |
| X2 | Late errors in the soaks | One root was [a worker's slow start](bugs/dead_workers_taps_delay_its_successor.md). [The soak](a-stricter-soak.md) now lists every wait whole |
| X3 | A fleet and a `--pid` must be set up | Stated |
| X4 | A raised `partition_ms`; a VM that no agent knew | Stated; known fault |
| X5 | Default tenants on two hosts | Fixed, but for cases that are known faults |
| X7 | Socket hooks hide a crash | [Refuted](bugs/socket_hooks_hide_a_crash.md) |
| X8 | 64 errors in the report after 2 s | Neither shown nor ruled out. It needs 64 machines |
| X9 | A sleeping reader; stalls after loss | Known faults. The first one's likely cause is fixed, and [plain TCP with BBR](stalls-after-a-queue.md) has long stalls too |
| X10 to X12 | Partitions, queues and stalled links reset connections | Known fault. Fleet says that its sum covers random loss alone |
| X13, X14 | An address's new owner; a late announcement | Fixed once an agent has announced the VM. Before that, a known fault |
| X15 | Hand-backs with no agent | Fixed for holders under Nearwire. For the others, known faults |
| X16 | `pidfd_getfd` from outside | Known fault, and first in the README |
| X17 | Generated code | Fixed by keeping such programs on TCP. [Four narrow cases](unseen-calls.md) are known faults |
| X18 | `vm depart` must come first | Stated. No page says otherwise |
| X19, X20 | Results and amounts that differ | Each result that still differs is a known fault with a script. The amounts are stated |
| X21 | What tools can notice | Keepalives are fixed. `SCHED_BATCH` is a known fault, and the rest is stated |
| X22 | The loader's differences | The executable's link is a known fault, and the rest is stated |
| X23 | An inherited filter that kills | Fixed: none is tried unless it is vouched for |
| X24 | `ECONNABORTED` outside Nearwire | Stated. It is still an error in time |
| X25 | The lab's freeze gives `EINTR` | Stated. The kernel's freezer does so on plain TCP too |
| X26 | "No slower" | The claim is gone, and the README has the slower cases |
| X27 | Limits | The stack is fixed. Address space and the last descriptor are known faults |
| X28 | Sockets and programs that stay on TCP | Stated. The list is longer than it was, which is this release's main cost |
| X29 | Bulk that stays on TCP | Two causes are fixed. It stays a known fault, since nothing proves that there is no third |
| X30, X31 | Registration from outside; migrations that are refused | Stated. Each refusal is an error of `depart` |
| X32 | A migration with no agent | The lab's page now gives the 10 s |
| X33 | A held socket lock before Linux 6.9 | Pairing is fixed, and errors come within 2 s, but for a default tenant's |
| X34 to X36 | What a VM's root, a keyed host or the other end can do | Stated in Fleet and in the trust model |
| X37 | Mappings and descriptors that were left | [An idle loop](bugs/idle_epoll_loop_keeps_dead_channels.md) and [the agent's descriptors](bugs/agent_keeps_descriptors_of_ended_programs.md) are fixed. A rarer kept channel is a known fault. An idle pool shrinks |
| X38 to X40 | Looks before Linux 6.9; uninstalling; what is untested | Stated |
| X41, X42 | What the runs at scale and the soak leave out | Stated |
| X43 | The manual page's variables | Fixed |
| N84, N85 | Promises that were dropped | They are back in Reliability's first table |
| N87, N88 | Caveats that were dropped | Those that still hold are back in the trust model and in Fleet |
| N89 | Limits that were added in place of fixes | The reset `connect`, the orphan's reset and two leaks are fixed. The queue, `ulimit -v` and `ss -K` are known faults |
| N90 | "No false reset in 10,000 schedules" | Fleet now gives the last runs, with their failures |
