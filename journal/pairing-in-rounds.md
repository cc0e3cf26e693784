# The agent's cost on a dense host

**This design has been replaced** by [tickets and claims](birth.md).

The agent took 0.55 cores in `bench dense`. These are the shares of 2,647 samples, with 110 VMs and 50,000 connections on 4 overloaded cores.

| Part | Percent |
|---|---|
| The fleet's census of sockets, after each VM's end | 31 |
| Examining offers, of which over a quarter was entering namespaces | 15 |
| Sleeping and waking: `epoll_wait` and `futex` | 13 |
| Probes, which nearly every new pair asked for | 5 |

We had expected the examinations to be most of it. And the benchmark's own `status` went on working long after its answer, mostly in `/proc/PID/fd`.

| Option | What became of it |
|---|---|
| **Hear all sessions in rounds of 16 ms, once 256 wake-ups have come faster than that** | Chosen. A request to grow a pool, or a death, may then wait as long |
| Put offers in the mailbox, where they wake nobody | Not built. The agent would scan every mailbox, and there would be two ways to offer |
| Examine an offer only once its other end has come | Not built. Behind address translation, only the examination shows which end that is |
| **Probe a new pair only if it has been quiet since a VM arrived, or for a second** | Chosen |
| **One thread carries all VMs' probes** | Chosen. Each sweep had started a thread for every VM |
| **Name every socket by its cookie in its record, and bound what reports read** | Chosen, and not timed. Past the bound, a socket that is just opening may be said to lack Nearwire |
| **The agent looks for socket maps, so that quiet sockets need not** | Chosen, and not timed. Its word lapses after a second, which is the bound that sockets had |

Each figure is one run on 4 cores that other work shared, so it shows no more than a direction.

| | Before | After |
|---|---|---|
| The agent's cores in `dense` with 55 VMs and 25,000 connections, for the rounds and probes together | 0.31 | 0.22 |
| The same just after a cold start | 0.51 | 0.29 |
| p99 in those runs, in ms. The cores were full in both, and we did not find out whether the rounds had a part | 128 | 801 |
| `bench pairing`, in pairings a second. The second build also has other changes to channels and offers | 13,900 | 26,700 |

**What is left.** Examinations are now a third of the agent. Of those, conntrack is 27%, `/proc/PID/fd` 22%, sock_diag 21% and the BPF lookup 11%. The census walks the machine's
whole table of sockets for each VM, and at 110 VMs it alone is over the goal of 0.1 cores.

## No rests on a small host

`assess_takes_busy_connections_for_short` failed in CI. Its one client makes 300 requests on each connection. On a busy machine, rings carried 58 to 80% of those bytes
in twelve runs, against 73 to 84% before the rounds. So the agent now rests only if it has 32 sessions. On a larger host, such a connection can still lose some rounds to TCP.
