# One copy of the waking protocol

## The problem

The simulation checked `claim_sleepers` and `announce`, which no product code called. The guest had twins of them, and a third pair for shared
sockets that left the sleepers' requests standing. That pair had been added for a hang which the simulation could not have found.

## The change

`protocol/channel/waking.hpp` now has both halves: what a sleeper says, and what a waker does about it. The guest and the simulation each
supply the two system calls. The simulation has a child that seals a ring and is killed before it wakes anybody. Two new planted bugs show
that it sees the difference: a child that claims a request, and a nudge that leaves the futex word as it was.

| Who leaves requests standing | Verdict |
|---|---|
| Only the seal of a socket that may be shared | As before. It needs a special case that the common path never runs |
| **Every seal of a whole slot** | Chosen. From reading, a request that stands costs a later close or write one more system call |
| `shutdown` too | Wrong. One ring goes on, and a second nudge would not change the word, so a sleeper on its way into the kernel would miss it |

## Ten thousand bytes that were never counted

`migration.stream` once found the agents' totals 10,000 bytes short, which is the size of its one write after a parting. Forty narrowed runs did
not repeat it. We first suspected the replacement of the mailbox's page, but that happens only when descriptors run out.

A process whose session had been hung up called the next agent only if it had uncounted bytes at that moment. If a reading thread took the
notice, and the next write went by the direct path, nothing began a session. If that write was the last, nobody counted it. `migration.totals`
loses its last write that way every time on the old code. A process now calls after every hang-up.
