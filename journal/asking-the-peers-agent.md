# Asking the peer's agent, and the late errors that could be cured

This follows [asking before a reset](asking-before-a-reset.md). Silence on a connection had become the only evidence, and it
says too little. A living peer is silent in a pause, under loss or behind a queue. A next owner's firewall is silent too.

## Queries

An agent asks the peer's agent whether its VM has the other end of a connection. It does so for a socket that has not answered a
keepalive, and for every idle one after an arrival or its own start. Releases before 0.4.0 ignore the datagram.

| Reply | What follows |
|---|---|
| Present | The socket is kept, as if it had answered |
| Gone | It gets an ordinary keepalive, so the peer's kernel has the last word. The agent resets it only if it is older than the news of a death at that address, and stays silent |
| Unknown, or none | As before |

We first took "gone" for proof, and reset on it. A model that tested this broke it four ways within minutes, each with a VM whose
address leads somewhere else. So an agent now says "gone" only if its VM has the address and a carrier, has never forwarded a packet, has no link without an
address, and has no socket with those ends or those sequence numbers. One condition is left. If such a VM is registered under the address of an unrelated
translator that has also forgotten the connection, the keepalive draws a reset.

| Option for a lost reset | Why not |
|---|---|
| A keepalive on every connection at arrival | It [reset sound connections](bugs/arrival_resets_server_behind_dnat.md) |
| One whose reset does not count | That reset cannot tell a lost peer from a lost translation, and the packet itself makes a wrong entry in a firewall |
| The old host records the resets that it drops, and plays them again | It needs a tap for each migration, and misses those that wait for ARP |
| The peer's agent must have seen the connection at the departure | It is proof. But it misses a reset in the first milliseconds, and is forgotten when the peer moves or its worker restarts |

## Pleas

A socket answers one keepalive in 500 ms, so in 1.1 s at 20% loss a living one stayed silent now and then. That caused most of the simulation's
false resets in small fleets. A segment with a byte is always answered. We had refused that, since the byte could enter a socket that is being rebuilt.
One that is 1 GiB old cannot. A strict firewall drops it, so it is sent beside the keepalive, and only to sockets that silence is about to condemn.

## A VM that may be anywhere

A VM that is missing, or has been heard after its host, may be on a host whose queue holds both its answers and the news of it. That was seed 7055079.
It is now lost only once each host that shows signs of life has answered something that was asked 1 s into the silence. An answer from one of that host's VMs will do.

**Wrong guesses.** We first took a fresh datagram from a host for such an answer, which misses a queue on the way in. We also excused a host that a witness heard, but a
witness hears what comes out of a queue too. The price is a later error if a VM does die then, for 10 s at most.

## Other false resets

| What happened | Cause | Fix |
|---|---|---|
| Seed 3674: a new agent judged a host behind a queue | A witness heard that host's VM, under a record that the judge lacked | The judge asks the witness for the record |
| Seed 101868: the same, behind the judge's own queue | Its rounds had asked no witness | They count from its first session |
| Two short cuts made a verdict | The agent was away between them, and its successor went on with the count | The file has the last probe's time. After 0.7 s the count begins anew, unless a witness has gone on with it |
| A reset came the moment that a paused agent woke | Its pause counted as asking | It is taken out |
| A next owner was reset after its busy connection closed | When it was last heard went with that socket | It is kept for the address |
| A new agent reset a missing VM that had been heard | It counted from when the VM went missing | The other hosts tell it |

A misjudged clock, after a session's first datagrams all waited in a queue, could not be made to cost a connection: dates only choose whom to ask. It has a test.
Seed 7022098 passed before any of this.

## Late errors

| Second fault | Cure | Cost |
|---|---|---|
| The partner's host is cut off before the alarm | Each host pings every other once in 0.6 s | See below |
| A rack dies at once | A watcher probes the whole fleet after 0.4 s, not 0.6 s | More such rounds under loss |
| The news would be forwarded twice | A witness adds what it has lately learnt of a host that it cannot reach itself | None when all are in reach |
| A host missed a move, and takes the VM for a sign of its old host's life | It has its records of such VMs checked by a witness | A datagram in each round |
| The partner moves just after a verdict | [The verdict stays fresh](bugs/restarts_and_a_move_add_up.md) | More packets after a host's crash |
| A queue, and a VM's crash | [Its host says that nothing more will come](bugs/queue_delays_vm_crash_twice.md) | A datagram for each partner's host |
| A queue, and a host's crash | [In part](bugs/queue_delays_host_crash_twice.md) | |

Pinging every host takes an idle fleet of 64 from 92 to 485 packets a second for each host, and its agents from 0.23% to 0.57% of a core. The three seconds
after a host's crash go from 2,325 packets to 4,528. On a quiet machine the last error after that crash came after 1.46 s before, and after 1.47 s now. With the 64 agents
on four busy cores it came after 1.57 s before, in one run, and after 1.75 to 2.76 s now, in three under a load that was not the same.

Sending verdicts unasked, to a host that hears others and reaches nobody, was dropped for the reason that the last entry gives.
A VM's prompt answer could also end that host's wait. But it would then reset paused VMs after 1.4 s whenever only its own agent is cut off.

## The referee

| Excuse | What became of it |
|---|---|
| Late: the partner's host lost the watchers | Taken back |
| Late: the news needs two forwardings | Taken back |
| Late: a challenge was lost | Taken back |
| Reset: the judge did not know where a mute VM was | Only if that VM was paused or cut off. A queue or a paused partner no longer excuses it |
| Late: the partner is paused | **New.** Its silence no longer counts |
| Late: a VM died in transit while any host had a queue or a cut agent | **New.** It takes the place of the reset above, and ends 10 s after the death |

With `--lives` a schedule also has next owners that are firewalled, paused or registered late, standbys, deaths that are wrongly reported, quick returns,
lost resets and restarts from stale files. A VM that was never registered, or was reported dead and lived on, is owed no error there. One of the latter may be reset while it cannot answer.

## Results

[A later entry](lookalikes.md) has newer results. No run of 10,000 schedules of 64 hosts was finished, and **the simulation is not clean**. The code changed between the runs below, mostly for what they found.
The first row had the old referee.

| Schedules | With a false reset | With only a late error or a missed death |
|---|---|---|
| Before: 40,000 of 3 hosts | 12 | 3 |
| 30,000 of 3 hosts, from seed 800000 | 1: seed 820382, open | 1 |
| 30,000 of 3 hosts, from 900000 | 2: seed 903575 is open | 2 |
| 4,000 of 8 hosts, from 900000 | 0 | 0 |
| 3,000 of 8 hosts with `--lives`, from 600000 | 1: seed 602333, open | 3 |
| 20,000 of 3 hosts, from 1000000, near the last protocol | 0 | 2 |
| 64 hosts from 33000000, on the same. It was stopped, some time after the first 1,500 | 1: seed 33001515, open | 1: five challenges in a row were lost |

In 820382 and 33001515 a host stops answering behind a sudden queue, and the judge is cut off before it has asked a witness. Only listening all the time would tell
the two apart. In 903575 the judge's agent restarts and is cut off while the VM that it seeks is behind a queue. In 602333 a frozen agent dates a death late, and the
next owner is behind a queue on a host whose agent is cut off. Two more with `--lives` and three hosts are open: 305178, where an agent restarts while an unannounced VM is paused,
and 403951, where a death is dated late and the next owner is registered late behind a queue.

## A review of 120,000 connections

A new worker asks about every silent socket. A reload took 0.5 s of CPU time with 12,000 idle connections on a host, and 19 and 26 s with 120,000, in two runs on a busy machine.
Over half of that was reading sequence numbers, far more often than there were sockets.

A query was repeated after 190 ms, when a batch of that size had hardly been sent. So each repeat queued behind the last, and listed the VM's sockets again. And a VM's queue dropped all beyond 65,536, half of one review's replies.
A review's repeat now waits 50 µs longer for each socket that was listed, and the queue takes four times as many. We made both changes together. A socket in doubt is asked as often as before.

The reload then took 8.2 and 13.2 s in two runs, which is 16 and 22 times the smaller host's. A third of that is the kernel's search for each socket. We take the rest of the excess to be cache misses, and have not shown that.
