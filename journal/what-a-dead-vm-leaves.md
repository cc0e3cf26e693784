# What a dead VM leaves

A VM's process can end cleanly while its kernel still has megabytes to deliver. A partner's agent gave each such socket 0.1 s to answer. That lost the bytes, with an error,
if the reader was [paused](bugs/exit_in_readers_pause_loses_tail.md), [behind a queue](bugs/exit_behind_queue_loses_tail.md) or [cut off for a moment](bugs/exit_in_readers_short_cut_loses_tail.md).
Only the dead VM's host knows whether there is anything to wait for, so the partner's agent now asks it, with each round of questions.

| Reply | The partner |
|---|---|
| Nothing: the VM had no carrier | Is reset after 0.1 s of asking, paused or not |
| A carrier | Its questions do not count while it has none itself, or for 1.1 s afterwards |
| A carrier, and closed sockets with bytes | The same, and it asks for 1.1 s. This is also the reply until the host has looked |
| None, or unknown | As for nothing, but a paused one first waits 1.1 s for a reply |

The reply leaves after the keepalives and takes the same queues. So a keepalive counts as unanswered only once that host has answered something later, which a ping can be too.
That replaced a narrower rule for containers. It is not waited for if the host has said unasked that nothing more will come, or if none of its answers has come for 1.4 s.

| Option | Why not |
|---|---|
| Spare every paused partner | Its error would be late after every plain crash |
| The host tells the partners unasked | One lost datagram, or the partner's migration or new agent, would cost the bytes |
| Put it in the death's record | The record leaves before the host has looked, and a second version could outrank a next owner |
| Ask only if the partner is paused | The reply is needed for a queue and a cut as well |

**Wrong guess.** We first waited for the host's answer for as long as it showed any sign of life. Two hosts that reach each other only through others may never exchange one.
That made 27 more of 80,000 schedules late, and failed three tests. A queue's answers come late but do come, hence the 1.4 s.

**Cost.** Each partner VM sends a datagram every 0.1 s while it asks, which is once or twice after a plain crash. Each death takes one more listing of sockets, and a host with no fleet now lists those of
each container that ends. A crash that leaves a carrier and closed sockets with bytes gives its error after 1.2 s, not 0.2 s.

## A kernel that still delivers

A reader that was cut off for over 1.1 s [still lost the bytes](bugs/exit_in_readers_long_cut_loses_tail.md). We had held that both hosts see the same as after a crash. **That was wrong:**
a VM that has only exited answers its own host. So while a dead VM has a carrier and closed sockets, its host pings it every 0.2 s, for 3 minutes at most. Each reply to a partner's agent
says whether a ping was answered in the last 1.4 s. Nothing is reset until a reply says otherwise or that host falls silent. A default tenant's partner hears it for each connection, since it cannot name the VM.
The word is a spare bit of the reply, so an agent of 0.4.0 reads the rest as before.

| Option | Why not |
|---|---|
| A ping by the host's routes alone | A host that only bridges its VMs has no route to them, nor they to it. So it also pings on each link that has an address, and a VM that counts the ping and has no route back has answered |
| Trust any reply from the address | A next owner behind a firewall would put the error off. The VM's own counter must rise |
| Look whether the VM's link has a bridge | It misses a link that drops everything, and the bridge may be in another namespace |
| Let the VM ping its host | The far end of a link that is off its bridge still answers |
| ARP, or a frame of our own | Hosts that route in BPF pass neither. They would see through a VM's firewall, which a ping does not |
| The VM's link-local address | It is tentative for up to 2 s after the start |

**Wrong guess.** The word first lapsed after 1.4 s, so [a restart of that agent](bugs/agents_restart_in_long_cut_loses_tail.md) still cost the bytes. Now it stands, and is stored.
The next worker has no hold on the namespace and cannot look again. If the VM leaves the network after that, its reader's error waits until 3 minutes after the death.

**What is left.** A VM that drops its host's pings, or that its host cannot reach at all, gets the 1.1 s as before.
A VM that its own host reaches and no other can is waited for until its kernel gives the bytes up.

## Results

These are fresh schedules on 0fde94f, with the referee of [the last entry](lookalikes.md#results). The simulation's dead VMs have nothing to deliver, so only the scripts test that.

| Schedules | With a false reset | With a late error | With a missed death |
|---|---|---|---|
| 1,560 of 64 hosts, from seed 94000000 | 0 | 0 | 0 |
| 10,000 of 8 hosts, from 93000000 | 0 | 4 | 0 |
| 100,000 of 3 hosts, from 92000000 | 1: 92058751 | 15 | 0 |
| 40,000 of 3 hosts with `--lives`, from 91000000 | 3: 91016280, 91016391, 91016905 | 83 | 5 |

One schedule of 64 hosts took about 4 s of a busy core, so 10,000 were not reached. **The simulation is still not clean, and CI keeps its fixed seeds.** Its 300 schedules with `--lives` would fail every other run with fresh ones.

The code before these changes fails the first three of those seeds too. In 91016905 a next owner's announcement is in a queue, and the only VM that showed its host's life is failed over.
On 80,000 other schedules with `--lives`, [one rule for queues](bugs/queue_after_exit_loses_tail.md) took those with a false reset from 7 to 4, and those with a late error from 160 to 162.

Eleven of those 80,000 had a missed death, and five were traced. Two were still asking, under loss, when the schedule ended. In one, packets from a queue made the socket look busy.
In two, an agent with no files did not yet know the peer when it made its one query after an arrival, so a lost reset stayed lost. That is not fixed, and has not been shown on the real system.
