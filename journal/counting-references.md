# The kernel counts a socket's holders

This replaces the rule of [changing hands](changing-hands.md) that a socket which has changed hands stays on TCP.

## The problem

The primary of Node's `cluster` accepts each connection and passes it to a worker, so in 0.4.0 no worker had rings. Nor had a server
that inetd starts, or a connection that was inheritable when its process ran a helper. A descriptor can lie in any namespace or in any
Unix socket's queue, so no guest can know that it is the last holder.

## Options

| Option | Verdict |
|---|---|
| Search `/proc` | 0.3.0 did, and lost bytes to holders that it missed |
| A ticket: the sender marks the socket with the Unix socket that takes it | Tried. Node gained 1.5 and 3.6, but an outsider that shares the Unix socket got a copy by `MSG_PEEK`, and then missed bytes with no error (2 of 2) |
| The same, with a proof about the Unix socket | Not built. That is the same problem again, and `exec` needs a third proof |
| The backstop's `is_only_reference` | It needs a hook on every call of the machine, which many kernels refuse |
| A `task_file` iterator | The development kernel refuses iterators |
| **A second program of the kind that proves a pair** | Chosen |

An earlier try at the last had been refused, and the verdict was that the agent cannot read the count. The refusal was for the licence alone.

## What is done

`references.bpf.c` is attached to nothing. It looks the socket up by its addresses, and reads its file's count of references, which
includes descriptors in flight. It is an object of its own, because it needs the kernel's type information and pairing must not.

An offer of such a socket states how many descriptors the process has. The agent refuses it unless the count agrees. Nobody can then
gain a reference except from this process, or by `pidfd_getfd`, which has its own rule.

**Registrations are counted too.** An epoll set keeps no reference. A sender that has registered the socket, passed it and closed it still
hears its events on TCP, and would not on rings. So the program also walks the file's list of registrations, up to eight.

The count is true of one moment between the offer and the slot. `holders_counted.pml` shows what must hold meanwhile, and finds each of
five planted bugs:

- The claim lapses at a `dup`, an `EPOLL_CTL_ADD`, a fork or a spawn, and the guest counts its own again when the slot comes. A second
  count alone misses a `close`, the agent's look, and then a `dup`.
- **A sender stays on TCP.** Its `sendmsg` is made after the guest has returned, and until then the count is too low.

A holder cannot find out that an earlier one set an unknown option, shut the socket down for reading or gave it to a driver. That one
leaves a mark which bars every holder. Whether the socket dialled, which decides who sends a firewall's probes, comes from its counters.

## What stays

- **Marks between relatives.** The count could replace them for offers, but they also answer with no agent, as when a hand-back
  fails, and on kernels with no type information. A relative whose marks are lost or refused now falls back on the count.
- A socket whose bytes were handed back stays on TCP, since it cannot be [proved a pair](proving-a-pair.md). So does one that was taken.
- A call under way holds a reference if the process has threads, and so does any `poll` or `select` that sleeps. A worker that
  spends nearly all its time in such a call is seldom counted alone. Event loops on epoll are not affected.
- A program that was given its connection calls the agent only after 1,024 calls, as before, so short ones pay nothing new.

## What it gains

Requests for each CPU-second over plain TCP's, by [measure.py](alternatives/holders/measure.py), in alternating turns of 2 s. Two workers,
`wrk` and the agent shared two cores with compilers at low priority. Over 96% of the bytes were on rings in every turn.

| Server | Load | Each turn |
|---|---|---|
| [A fixed answer](alternatives/holders/trivial.js) | Peak | 3.44, 3.30, 3.14, 4.12 |
| The same | A millisecond between each connection's requests, which gave TCP 40% of its peak | 1.47, 2.21, 1.97, 2.19 |
| Node's `http` | Peak | 1.99, 1.63, 0.88 |

The second row flatters rings: its load is a closed loop, so they served half as many requests again. We did not find the cause of the 0.88.
