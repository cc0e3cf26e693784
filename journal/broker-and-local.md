# A broker and a local part

In 0.4.0 one thread did all of pairing, and entered both VMs' namespaces to do it. `status` ran on that thread too. Four folders included one another, and about
40 files assumed that the VMs share the agent's kernel. Nothing of that can serve a VM with a kernel of its own, or a host of 120,000 connections.

Now `broker/` decides and `local/` works in the kernel. They exchange the messages of `messages/messages.hpp`, and a test checks that neither uses the other.

## Where the line is not yet clean

- In one process the local part gets each message at once, and only the broker's are queued. Queuing both would have changed the order of every step of a
  seal. The broker relies on it twice: a door's address is free once it has said to shut it, and a reader's death is marked before the header is sealed.
- The broker opens a VM's namespace and binds its door, since `vm add` must answer with any error. It then hands both over.
- Both parts add to the totals and claim from the quotas. `reports/` reads both. The fleet has a kernel half of its own, in `fleet/check`.

## Examining offers

| Option | What became of it |
|---|---|
| The local part examines an offer before the broker hears of it | Not built. A taker's withdrawal could overtake it, and a flood would queue without bound. So the broker asks, one batch for each VM at a time |
| Examine once, and trust the finding for 50 ms | **Wrong.** A parent offered, closed, and left the socket to its child, whose offer then paired with the parent's. The child waited for ever for a channel that the parent never mapped. A differential case caught it |
| **Trust only a finding that was made after both offers came** | Chosen. The first end is examined again, without the firewalls, unless both came in one round |
| Small batches share a job every 2 ms, in the local part | 0.24 to 0.31 cores against 0.27 to 0.37, which is within the noise. It moved into the broker as rounds, where it also spares the second examination |
| Open a VM's netlink sockets at its first offer | The chaos run took the late descriptors for a leak. They are opened at once |

## Pairings a second

`agent_measure_pairing` has 16 VMs offer 40,000 connections on 320 channels. The agent and the offering threads shared 4 cores of a busy machine. These are
three alternating runs of three rounds, and one run with `status` asked without pause.

| | 0.4.0 | Now |
|---|---|---|
| Pairings a second | 9,900 to 13,500 | 25,000 to 35,900 |
| The agent's CPU for each, µs | 77 to 101 | 70 to 80 |
| Of that on the loop | 74 to 100 | 18 to 22 |
| Pairings a second beside `status` | 1,900 to 2,800 | 30,700 to 35,700 |

An earlier run, with the machine busier still, gave 14,900 to 23,300. The goal is 40,000 on 8 cores, which was not measured. At 20 µs the loop is the bound, at about
50,000. Two fifths of its time are `sendmsg` and `recv`, one for each message. In the jobs, netlink is two fifths and `/proc/PID/fd` nearly a quarter.

With idle VMs, a `vm add` took 3.7 ms at 250 VMs and 12 to 15 ms at 1,000. It now takes 0.7 ms and 1.0 to 1.7 ms. A departure at 1,000 went from 11 to 14 ms to 0.7 to 0.8.
That is the sum of one stored row and an index of addresses, which were not timed apart.

## What it costs

When offers only trickle in, each pays for two wake-ups that it did not before. These are the agent's cores under `bench large --cores 4 --tcp-peak 3500`, with 160 VMs and
48,000 connections of which many are still pairing. Each row is three shuffled rounds on a busy machine.

| | 0.3.0 | 0.4.0 | Split |
|---|---|---|---|
| Defaults, before the rounds | 0.14 to 0.17 | 0.29 to 0.37 | 0.31 to 0.42 |
| `probe_seconds=0`, likewise | 0.14 to 0.24 | 0.16 to 0.25 | 0.27 to 0.37 |
| Defaults, as it is now | | 0.16 to 0.26 | 0.27 to 0.33 |

So the split costs about a tenth of a core in that phase. Fewer and larger jobs for probes and pools, which still wake a thread for each channel, are the next thing to try.

## What 0.4.0 added

The rows above are too noisy to settle it: 0.4.0's two rows of defaults do not overlap. The profiles show three things that 0.3.0 lacks or has less of.

- The proof by sequence numbers, with two visits to namespaces for each pair: `openat`, `setns` and `bpf` were 14% of the agent. A job now makes one visit.
- Probes every 30 s and not 60: `setsockopt` went from 2.4% to 6 or 7%, before the borrowing of each socket. With probes off the two releases were alike.
- At 250 VMs and 192,000 connections, the fleet's threads were a fifth of 0.4.0's three cores. That run had no 0.3.0 beside it.

## Reports

`status` notes on the loop which channels there are, and a job measures them and writes the answer. `ss` explains 32 connections in each step. Two steps are still as long as
one VM or the host is large: that note, and finding the inodes of a VM's unoffered sockets. The second was 30% of the agent at 250 VMs, since each listing took its
peers' anew. They are now kept for longer the more there are. That change was not timed.

## Reference: the agent

These are the present rules in full. The manual has the common cases.

### Glossary

| Term | Meaning |
|---|---|
| Guest | The code inside each program that gives sockets their behaviour |
| Front end | The code that [brings a program's system calls](one-front-end.md#reference-how-programs-get-in) to the guest |
| Agent | A host's daemon, made of a supervisor, a worker, a keeper and [a witness](asking-before-a-reset.md#reference-crash-detection). It is never on a connection's path, and keeps none of its bytes |
| Broker | The part of the worker that decides for a host: its VMs, pairing, the budget and the fleet |
| Local part | The part of the worker that works in the VMs' kernel. It and the broker exchange only messages |
| Session | A guest's connection to the agent |
| Channel | The memory that two processes share, or two families. Its *pool* holds the bytes in flight |
| Family, desk | The workers that may share one side of a channel, and one worker's place there |
| Slot, ring | One connection's place in a channel, and one direction of a slot |
| Ticket | What the kernel tells a socket of its other end |
| Claim, offer | A connection takes a slot by its ticket, or asks the agent for one |
| Run | A stretch of a stream that goes through a ring |
| Recall | To end a run, by freezing the ring and sending its unread bytes over TCP |
| Seal | To end rings for good. Their runs are then recalled |
| Spill | To send over TCP because a ring is full |
| Bell | A descriptor by which a writer wakes a sleeping reader |
| Mailbox, notice | A page that a process shares with its agent, and a bit there that asks for attention |
| Note | A thread's record of the descriptor that it is using |
| Turn | One thread's sole use of one direction of a socket. For homes, the work between two waits |
| Mark | A lock on a socket, by which its holders inform each other |
| Backstop | The kernel hook that turns back or reports calls which go round the guest |
| Home | The few cores on which the agent has a process run |

### The agent

The broker has one thread, on which pairing, sealing and each change to a VM are put in one order. A VM has one state, and `src/agent/broker/life.cpp` has the table of
its transitions. Any call that may stall is a job on a queue of one shared pool of threads, so no VM can hold up another. Offers are examined there in batches, and reports are made there too.
Live state is one store in memory, to which each change appends a row.

The local part hears of changes to the host's network and the VMs', and the broker then has the connections that they touch [probed](rings-obey-the-network.md#reference-probes-and-firewalls).
It seals the channel of one that gets no answer, and that one has rings again only after TCP has had bytes of it acknowledged.

In `src/agent/fleet`, `check/` faces the kernel and the rest talks to other hosts. `timing.hpp` derives the timers from the promise of 2 s. [Crash detection](../docs/fleet.md) has the rules.

`src/agent/qemu`, `inside` and `serial` serve VMs that have kernels of their own. [The journal](real-vms.md) has their design.

### The agent's absence

Rings run on without the agent, and new connections claim slots. A new worker finds the channels in its VMs' processes, and takes over the claimed slots and those that its
predecessor signed, unless that was freeing the channel's pages. It seals the rest before it confirms any departure.
The *keeper* is a sleeping process that shares the worker's memory and outlives it. So a new worker also finds a channel whose two processes have both died, and recalls its rings for their children.
Rings between VMs under QEMU are the exception. They go to TCP when either agent ends or reloads, and return with the next.
