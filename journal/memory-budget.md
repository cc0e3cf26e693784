# Sharing out the memory budget

"Shrinking" and what follows it are superseded by [memory-limits.md](memory-limits.md).

## The problem

A host has 256 MiB for all its channels. Busy channels want megabytes, most channels want nothing, and no VM may
starve another. Guests can write anything in a channel, so the agent keeps its own record of what it has granted.

## The rule

A VM may hold no more than it leaves free. One hoarder gets half, and n of them leave 1/(n+1). A fixed share was
not built: with 40 VMs it is 6 MiB each, however idle the other 39 are. The same class shares out the agent's
descriptors and its table of offers.

That rule alone has holes, because a channel has two ends.

| Hole | Found by | Fix |
|---|---|---|
| A client opens a channel from each of many processes or lanes, and the server pays | Reasoning | The side with fewer channels, which is the new process or lane, pays. |
| A reader never reads, so its writer asks for more and pays | Reasoning | Two VMs' channels with each other grow to a third at most. |
| Growth fills the budget, and nobody can get a new channel | Larkspur at peak: 251 of 256 MiB granted | Growth leaves an eighth free. |
| A VM whose channels have grown holds more than that eighth, so it is still refused | The test written for the last fix | New channels and growth are separate accounts. |

## Shrinking

A channel starts with two blocks of 32 KiB, and each request doubles it. Once a second the agent reads how high
the guests went, and keeps one and a half times the most seen in the last 16 ticks: 4 once a quarter of the budget
is granted, and 1 past three quarters. An idle channel keeps its two blocks granted but has their pages punched
out, so that its next write needs no word with the agent.

After Larkspur stopped, the kernel's count went from 47.5 MiB to 2.1 MiB in about 16 s. The whole idle lab, with
4,520 connections on rings, then used 0.0025 cores.

## A lower cap was the wrong way to use less

With writers allowed 1 MiB unread a connection, Larkspur's 144 channels held over 200 MiB, against a goal of 96.
The obvious answer was to stop granting at 96 MiB. Four alternating pairs of runs, on cores shared with other work
(load average about 80 on 32 cores, so the speeds are rough):

| Budget | Memory, MiB | Bytes on rings | Requests per CPU-second of the lab |
|---|---|---|---|
| 256 MiB | 222, 219, 167, 203 | 99.9, 99.9, 98.8, 99.8% | 3,264, 3,218, 2,166, 3,184 |
| 96 MiB | 95, 95, 95, 94 | 96.4, 96.8, 96.6, 97.0% | 2,597, 2,643, 2,241, 2,807 |

The cap cost 12 to 20% in three pairs of the four, so it was not made the default. After the guests were changed to
keep less in flight, the same agent granted about 100 MiB, of which the kernel counted about 70.
