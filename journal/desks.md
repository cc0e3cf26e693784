# One channel for the workers of two services

## The problem

A [claimed](birth.md) channel joined two processes. A host of 110 VMs with 4 workers each then needed 5,900 channels, 600 to 800 MiB, 0.28 cores of the agent,
and 8 s to reach 95% on rings. With 24 workers it needed 52,000 channels, which is more than the agent can map.

## The design

A *desk* is one process's doorbell and bell in a channel, or one of its lanes'. A *family* is the processes that may share a side. A channel has 64 desks a side.
There is one kind of channel: one that is offered, or that joins two processes with no family, has one desk a side.

| Question | Choice | Why |
|---|---|---|
| How does a guest know which channel serves a name? | The agent introduces each desk to the other side, with its name and bell | A table of names in the channel would let one process of a VM attract another user's connections |
| When? | A desk is told of all the others when it has mapped the channel, and at each meeting of its process | A message for each pair of desks would be 228,000 with 24 workers. Descriptors that wait in a sleeper's socket count against root's limit |
| Who gets a desk? | At a channel's founding, up to 32 members of each family that have asked for anything within a minute. Later, whoever meets, and its siblings that have asked for that VM | Otherwise each worker's first requests to each service go over TCP |
| Who keeps the bells for newcomers? | The agent. When a sixteenth of its descriptors is left, the oldest channels take no more newcomers | Nor does a channel that a successor has adopted, which has no bells |
| Who may meet? | Two processes that each have a connection with the other's VM, if one names the other | With 24 workers a pair has two connections, so two workers seldom name each other |
| How does a writer find its reader's doorbell? | The slot's cell has both desks. The socket keeps the doorbell's offset | The dialler chooses among its lanes as it joins |
| Is a desk given out again? | Never. A channel with no desk left takes no newcomers, who get another | A late writer would take the new reader's request, and ring the old bell |
| What does a death do? | The agent seals that desk's slots, as it would a channel's. They are never claimed again | The search for heirs takes any length of time, and must not meet another connection there |
| Who repairs the pool? | Nobody. Once the dead have a quarter of the slots or 64 KiB unread, the channel is sealed and its connections claim anew | Taking and freeing a chunk are one atomic step each, so a death can only lose chunks |
| What if a session ends and its process lives? | The whole channel is sealed | That process may have changed its user, and may still be reading its slots |
| How far is the pool mapped? | A desk maps all 8 MiB of addresses at once, unless it is its side's first and has no sibling yet | Otherwise a sleeping sibling would hold up the pool's growth. A process with `RLIMIT_AS` has no family, and one that calls `mlockall` leaves such channels first |
| How does a successor know the desks? | The first two are in the memfd's name, and the rest are signed | It checks a borrowed socket's ticket against those names |

### The one word that two workers write

A writer used to claim its reader's request for a bell by clearing it. With siblings that is wrong: a worker that is paused or loses its core between the claim and the
system call leaves the reader asleep, and no other worker rings. `tests/model/desks.pml` finds that at once. A writer now replaces the request with its own number, rings,
and then removes that number. Whoever finds a request or a number rings too.

### Who is a family

The kernel lets one process read another's memory (`__ptrace_may_access`, in the mode for attaching) if its user and group equal all three of the other's, the other is dumpable and has no capability that it lacks,
and every security module agrees. `CAP_SYS_PTRACE` stands in for the first three, and satisfies Yama below scope 3. Yama's scope 1 admits only ancestors, so it parts siblings.

A family therefore has the same users, groups, capabilities, user and PID namespaces, cgroup and executable, in one VM. These have none:

- A process that is not dumpable, or whose users or groups differ among themselves.
- Any process under Yama, unless it has `CAP_SYS_PTRACE` and the scope is under 3.
- One with a security label other than `unconfined`, since the agent cannot evaluate a policy.
- One with `no_new_privs`, since `/proc` does not show whether it is in a Landlock domain.
- One that has changed any of this during a session. It ends that session, which seals its channels.

The measuring machine's kernel has Yama built in and not enabled, so the benchmark's workers are a family. Node's cluster workers are too. nginx's workers change user, and then make themselves dumpable again,
before their first connection, so they are a family apart from their master. **On Ubuntu, whose Yama scope is 1, and under Docker's AppArmor profile, nobody has a family by default.**

### What the tests found

- A child could join a slot that awaited its parent, if both had desks. The acceptor's ticket then named the wrong process, and the agent could not recall its ring.
  A dialler now joins only a cell that has one of its own desks. `tests/bugs/fork_and_exec/sibling_joins_parents_slot.py` shows it.
- Working out the peer's doorbell at each write cost 29 instructions too many. The socket now keeps its offset.

## What was rejected

| Option | Why |
|---|---|
| A pool for each desk, so that no two workers take from one | 24 workers would need 1.2 GiB at the least size. A reader's death would still lose chunks of its writer's pool |
| A small channel for each pair of workers, in one file | It saves mappings, and no page or doorbell |
| Seal the whole channel at each death | PostgreSQL has a death for each connection |
| Ring a bell by its address, so that nobody holds descriptors | Each ring then queues a datagram, which its reader must take with another call |
| Have a worker prove its right by reading a sibling's memory | It is right by construction, but a denial is logged by Yama and AppArmor, and the proof must be mutual |

## Where it stands

Desks, families, lanes and the setting `wide_families` are built. **The goal for memory is met with 4 workers, and the others are not.**
Each figure is one round of `nearwire bench dense --load 40`, 6 to 8 s after a cold start, on eight cores of a machine whose other 24 were overloaded. TCP's peak was given, and not measured.
The first three rows are of three successive builds.

| Work | Gain | Socket map | p99 over TCP's | On rings | Channels | Shared MiB | Agent's cores | Seconds to 95% |
|---|---|---|---|---|---|---|---|---|
| 4 workers, 2,600 requests a second | 1.01 | 1.54 | 0.40 | 97.4% | 396 | 237 | 0.41 | 6.0 |
| The same | 1.15 | 1.27 | 0.68 | 97.4% | | 227 | 0.31 | 5.8 |
| The same | 1.19 | 1.53 | 2.74 | 98.0% | | 264 | 0.41 | 6.7 |
| 24 workers, 1,600 requests a second, without desks | 0.03 | 1.19 | Seconds | 20% | | 586 | 2.1 | Never |
| The same with desks, given only as workers meet | 0.07 | | Seconds | 49% | 11,829 | 417 | 2.2 | Never |
| The same, given at a channel's founding | 0.11 | | Seconds | 79% | 1,501 | 441 | 2.3 | Never |

**With 24 workers the benchmark collapses, with desks or without, at a rate that TCP serves with 3.8 cores.** Meeting and mapping fill the other cores at the start, requests pass their timeout of 1 s, and the retries open new connections.
That machine allows the agent 20,000 descriptors, of which sessions take 10,500, so it cannot keep 19,000 bells and closes channels to newcomers early. The packaged service has 262,144.
Each deploy then adds a search for heirs, whose cost is quadratic: every recall makes a thread, and every dead desk's search asks after each id that has been given out since.

The guess that channels were the agent's cost was wrong. With 396 of them its largest parts are the listing of sockets, the probes after each deploy's change of the network, and the reading of firewall rules.

Three runs of the last build followed on an otherwise idle machine, with 4 workers at the same rate, 7 s after a cold start. Its hypervisor stole 0.2 to 1.9 cores from them.

| Gain | Socket map | p99, and TCP's | p99 in the third second | On rings | Shared MiB | Agent's cores | Homes |
|---|---|---|---|---|---|---|---|
| 0.87 | 1.07 | 455 ms, 10 ms | 2.3 s | 97.3% | 271 | 0.64 | 0 |
| 0.97 | 1.64 | 43 ms, 14 ms | 1.0 s | 97.3% | 242 | 0.51 | 6 |
| 0.78 | 1.33 | 476 ms, 154 ms | 0.6 s | 97.3% | 266 | 0.74 | 0 |

**So this host loses to TCP in its first seconds,** and nobody has traced that tail. No run compares desks with a channel for each pair of processes side by side, so what desks alone gain in CPU time is not known.

### An overloaded start

Three changes ended the collapse on an idle machine. They were timed together, except that a local profile showed the first one's effect.

| Change | Why |
|---|---|
| All searches for heirs share one listing, which follows each new process id once | Each dead desk's search had asked after every id that the other recalls' threads had used. That took 7 cores for 35 s. Afterwards the agent's threads took about one core under load, and up to 3.7 while all the VMs stopped |
| The agent gives 125 desks a second for each core, after the first 256, to the VMs in turn | A desk costs about half a millisecond by our estimate, and 24 workers need 19,000 |
| After two unanswered requests for a VM, a guest waits from 0.25 to 2 s. Its sockets to that VM make direct calls meanwhile | It had asked for each worker once a second, and read a ticket at each call |

The pace is fixed, and does not follow the host's load, because a host at its peak is always full and must still get its rings.
These runs were on an idle machine with no stolen time, one round each.

| Work | After | Gain | Socket map | p99, and TCP's | Gain in the third second | On rings | Shared MiB | Agent's cores |
|---|---|---|---|---|---|---|---|---|
| 4 workers, 2,600 requests a second | 15 s | 1.29 | 1.38 | 6.2 ms, 1.9 ms | 0.81 | 99.3% | 268 | 0.26 |
| The same | 15 s | 1.59 | 1.32 | 3.9 ms, 2.2 ms | 0.68 | 99.4% | 264 | 0.22 |
| 24 workers, 1,600 requests a second | 25 s | 0.75 | | 152 ms, 6.8 ms | 0.64 | 93% | 273 | 0.74 |
| 24 workers, 1,000 requests a second | 25 s | 0.62 | 1.07 | 8.3 ms, 1.3 ms | 0.59 | 83% | 219 | 0.52 |

**24 workers now get their requests served, but still cost more than TCP.** In the first of those runs 43 requests failed, against 4 on TCP. The earlier runs on that machine had stolen time, so they do not show what the pace gains with 4 workers.

One more run of 24 workers, at 800 requests a second, shared its cores with other tests that took about half of them. **It collapsed again.** TCP was not run beside it, and [its profile](a-crowd-of-quiet-workers.md) led to a rule that keeps such workers on TCP.

### What is left

1. Time desks against their parent commit in turns, after 20 s as well as in the first seconds, and trace the tail.
2. Give a dead worker's peers one errand for each VM.
3. Borrow bells from their owners, so that the agent keeps none and a successor can take newcomers.
4. Give diallers their desks as they connect. They now ask only once the load has begun.
5. Of a sealed channel with unread bytes, a successor keeps only one process's part, so it serves only that one's heirs.
6. A process that changes its security label by writing to `/proc` stays in its family.
7. Desks have not run under the sanitizers, through CRIU or under QEMU.
