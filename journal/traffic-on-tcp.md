# What traffic on TCP pays

[The last few percent](the-last-few-percent.md) supersedes this.

## The problem

With no local peer, Larkspur served 0.74 to 1.01 times plain TCP's requests per CPU-second in separate runs, and the goal is 0.97. The
library was only 6 to 7% of the profile, so we suspected a second cost in the kernel: the hand-back's firewall rules, the larger
descriptor table, or writes that go in steps.

**Wrong guess.** Profiles of the two paths have the same kernel functions in the same proportions, and 82,000 context switches a second
against 84,000. A request takes about 64 system calls, and after each the kernel has pushed the
guest's state out of the nearest caches. Of the library's samples, a quarter are in finding an event's watch and socket, and an eighth
are the return from the call, which libc pays on plain TCP.

## Options

Designs took turns within one run, on 8-core guests ([code](alternatives/live-switches/README.md)). Requests per CPU-second, over the
product's:

| Design | Gain | Verdict |
|---|---|---|
| Reads and writes go round the guest | 1.06 | Unsafe: a bound, not a design |
| `epoll_wait` goes round it | 1.03 | Safe only for a process with no ring at all |
| Both | 1.08 | The whole cost. It includes about 0.5% that the switch itself added to the reference |
| A write prefetches its socket | 0.98, 0.99, 1.01 | Nothing |
| A set with no rings yields before it sleeps, on credit | 1.00, 1.03, 1.06 | Not taken |
| The same, once and always | 1.02, 1.08, 1.05 | Not taken |

A safe way round must still count the calls under way, so that no ring opens beside one. It would have to notice an arrival, a stored
error and a residue as well. That is a second copy of the read and write paths. From the profile we put its gain at 2%, and did not build it.

Yielding saves the sender a wake-up, and took a fifth off the p99 on a full host. But a thread learns that it sits beside a hog only by
losing time slices to it ([waiting](waiting.md)). A program that gets nothing from rings should not pay that, so it still sleeps at once.

## What is left

Separate runs have a median of about 0.88, with or without migrations, where the bound above predicts 0.93. We first put that down to the
machines' drift, but it has the same sign in nearly every series. Spinning is 0.05% of the samples under migration, and the lab and its agents 1.3%.
The TCP path always runs first in a round, and we have not tried the other order.
