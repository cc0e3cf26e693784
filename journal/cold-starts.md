# Cold starts, and the tail of a deploy

## The problem

[The rule for crowds](a-crowd-of-quiet-workers.md) left three faults. A host of 110 VMs with 24 workers each still collapsed on 4 cores. Its p99 on 8 cores was 9 to 13 times TCP's.
And a host just short of a crowd, such as 60 VMs of 16 workers, had no protection at all.

Figures before [the last table](#where-it-stands) are from a machine whose other cores were overloaded, where the same build varies by a fifth between runs. Profiles are in busy samples, of which 1,000 are a core-second.

## Where the time goes

| Work | TCP | Nearwire, before | The difference |
|---|---|---|---|
| 24 workers, 9 s with a deploy | 43,000 | 53,100 | The agent 3,700, nearly all for listing sockets. The library 2,800 beyond what it takes over from libc. Tickets 450, and `connect` 480 |
| 24 workers, the first 2 s | 7,200 | 9,600 | Sessions, and the names, kinship and channels of those that asked before the crowd was seen |
| 16 workers, the first 4 s | About 14,000 | 21,100 | The library 3,250, the agent 1,400, tickets 930, bells 660, page faults 430 and messages 480. TCP's own calls have hardly fallen |
| 16 workers, after 16 s | 15,500 | 13,800 | A gain of 1.12 |

So the host of 16 workers spends about 13 core-seconds on its 900 processes, or **14 ms for each.** The pace of desks had assumed a fifth of that. It bounds only the desks.
Most of the cost is that a process with one channel waits by the longer path, and reads tickets for all its other peers.

**The limit.** A worker of 24 gets 17 messages a second, so rings cannot repay it, and the best is TCP's cost. The least for a start is then one session a process, which takes about 0.3 ms.

## The tail was a listing that fed itself

News of a VM's end brings on [a census](overhearing-handshakes.md) of every VM. Overhearing should spare the listings, but a log of their reasons showed all 110 VMs listed in every round.
The counts were read when the round began, and the listing came up to 180 ms later. No call in between was ever explained, so the next round listed again. Those listings ran on 32 threads that outrank the programs.

| Change | What it gave |
|---|---|
| A census that is listening counts again just before it lists | The four first replacements had 324, 82, 25 and at least 9 listings. Before, each had about 220 or more |
| A round takes a quarter of the cores for its first 200 ms, and then all | Not timed alone. A crash's error for a connection that only a census finds can be up to 150 ms later |
| Both | p99 over TCP's fell from 13.3 to 2.05, in one round each |

A flow that is newer than the first counts may be newer than the host's table of translations. So the next census looks it up.
The first news after ten quiet seconds still lists every VM three times: once to learn the cost, once as listening begins, and once for the calls in between.

## Letting processes in

`agent/local/intake.*` decides which processes may seek rings although they are not busy. One that waits makes direct calls, reads no ticket and asks nothing.

| Question | Choice | Why |
|---|---|---|
| Who never waits? | Any process while fewer than 8 VMs have sessions, the first 64 a second, and one that has channels | A small or quiet host behaves as before, and so does a restart of the agent |
| How fast do the rest come in? | 200 a second for each idle core beyond a fifth of the cores, and 4 for each core in any case | A host in a closed loop is always full |
| In what order? | All of a VM's together, and the VMs in turn | A channel's founding gives desks to all that have asked. One VM counts for 64 at most, so it cannot starve another |
| What of a busy one? | It lets itself in after 512 calls in 2 s | It repays its 14 ms within seconds |
| What of a crowd? | Nobody more is let in, and the first are held after 5 s | To seal their channels at once added work at the worst moment |

These are the worst second's p99 in a cold start on 4 cores, in ms. TCP kept 55 to 75% of the cores busy.

| Host | TCP, first second | Before | After |
|---|---|---|---|
| 60 VMs of 16 workers | 4, 8 | 1,116, 768 | 120, 181, 160 in the first second, and up to 192 in a deploy |
| 110 VMs of 4 workers | | 600 | 18, and 58 in a deploy |
| 110 VMs of 24 workers | 7 to 20 | 3,200 and a collapse under a profiler; 1,183 over the first 6 s | 287, 558 and 329 over the first 6 s. With TCP at 85% of the cores it was 1,133, and nothing failed |

**The price** is that a host with little idle time takes longer to reach its rings. After 12 s the host of 4 workers had put 39% of its bytes on rings, against 67%.

## What failed

| Attempt | Result |
|---|---|
| 30 desks a second for each core, and not 125, at 85% of the cores | The host stays longer in the state that costs most. It used 7.6 and 7.2 cores over 12 s, against 7.0 and 6.6 |
| 400 a second | The worst second had 426, 600 and 591 ms, against 919 and 793. With 16 workers on 4 cores it had 118 and 438, against 120 and 181. It may well be better, but hosts of a few VMs have no other brake, and were not timed |
| That, with busy meaning 2,048 calls for those that wait | 583 and 150 ms. A host at its peak would get its rings much later |
| [A ticket at every 255th call for peers that never answer](alternatives/fewer-tickets-for-unanswered-peers.patch) | With 5% of calls local the gain was 0.90 with it and without, in turns |

## A stopping worker

With a VM replaced every second, the host retried 68 to 100 calls where TCP retried 43 to 50. These are from traces of 8 to 12 workers each, on 8 cores that were 60 to 75% busy.

| From its last turn, in ms | TCP | Before | With [no bells at exit](bugs/exit_wakes_peers_before_its_fins.md) |
|---|---|---|---|
| To `exit_group`, on average | 1.3 | 12.5 | 8.4 |
| To its end, on average | 23 | 81 | 67 |
| To its end, at worst | 35 | 180 | 93 |

**The retries did not fall:** 68 before and 66 after, side by side, and 86 beside TCP's 43. Most of the wait is inside the kernel's exit, where the worker queues behind the peers that its first FINs have woken.
Those close and dial again, which costs more here, and they shared homes. These runs are older than the change that makes homes give way within a burst.
Sending each FIN before the exit was not built. A socket with unread bytes owes a reset, and the peers would take the core just the same.

## Where it stands

**The collapse is gone. The goals for 24 workers are missed, and the smaller hosts have become a little worse.**
These are three rounds in turns of `nearwire bench dense --load 40 --warmup 9 --seconds 7`, with the three hosts side by side on 8 cores each of a quiet machine. Before is 4fb83cd9, and after is e8c3bd52.

| Host | Gain before | After | p99 over TCP's before | After | Percent on rings before | After |
|---|---|---|---|---|---|---|
| `--workers 24 --connections 120000 --tcp-peak 4000` | 0.74, 0.85, 0.93 | 0.98, 0.95, 0.77 | 17.1, 6.6, 3.5 | 1.26, 2.0, 3.4 | 0 | 0 |
| `--workers 16 --vms 60 --connections 30000 --tcp-peak 5000` | 1.23, 1.27, 1.18 | 1.20, 1.05, 1.17 | 2.9, 1.2, 1.7 | 1.1, 3.3, 4.3 | 97 to 98 | 91 to 93 |
| `--tcp-peak 6500`, with 4 workers | 1.22, 1.25, 1.21 | 1.17, 1.21, 1.07 | 1.2, 0.89, 2.4 | 1.7, 1.1, 1.5 | 97 | 90 to 92 |

The third second of 24 workers gains 0.85 to 0.87. On the overloaded machine that host went from gains of 0.78, 0.79 and 0.82 to 0.96, 0.80 and 0.79, and from tails of 13 to 18 to 2.05, 4.8 and 3.6.
Two rounds with 4 workers there were spoilt by other work on their cores, which gave TCP a p99 of up to 1 s. The new build was worse than the old in both.

**Rings came later even where cores were idle.** By reading, a waiting process gives each socket 15 direct calls, which last a quiet one ten seconds, and nothing took them back when it was let in.
It now gets a notice at that moment. **That change is later than the table, and has not been timed.**

## What stands in the way

- **24 workers cannot gain 1.3.** They stay on TCP, and pay about 6% for the library's cold pages there, 2% for tickets and 1 to 4% for the agent.
- **The first second is not TCP's.** 2,400 sessions take 0.7 core-seconds, half in the guests and half in the agent, and fill 4 cores for half a second.
  To put a session off would leave a process that writes once out of `ss` and the totals.
- **With 5% of calls local the gain is 0.90 at 40%, and 0.94 at peak.** Of 22,500 samples, the library has 1,800 beyond libc's, mostly in the longer wait that one ring brings on a whole set. The agent has 350, and tickets 140.
  Such a process could only draw level by giving up its rings.
- A start at 85% of the cores, with processes that all count as busy, has a p99 of 0.6 to 0.9 s for three seconds.
- Under a replacement every second the host of 4 workers costs 1.2 to 1.5 times TCP's CPU time. A connection then carries too few messages to repay its claim.
