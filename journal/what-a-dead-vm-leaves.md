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
