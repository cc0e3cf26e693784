# Getting back on rings after a migration

**This design has been replaced** by [tickets and claims](birth.md).

## The problem

A Go HTTP service with 10,000 connections had 14% of its bytes on rings in its ten-minute run under migration, and
the goal was 90%. There were two causes.

**The run could not have met it.** It parts the VMs again as soon as one byte has used a ring. That made 350
migrations a minute, with the VMs apart or moving for 75% of the time. It is a good test of correctness, and stays. A
second run now makes 10 migrations a minute, which is the target for a whole fleet, and asserts the share.

| Migrations a minute, before the change below | Time apart or moving | Share, 10,000 connections | Share, 500 |
|---|---|---|---|
| No pause | 75-79% | 8% | 48% |
| 120 | 11-26% | 44% | 93% |
| 60 | 6-13% | 72% | 94% |
| 30 | 3-7% | 86% | 95% |

**Each connection paid for its own return.** An end offered again only after its next bytes over TCP, so each
reunion cost about one request for each connection: 60 to 90 MB. With six such runs on one 8-core machine, where a
connection made a request every 3 s, the paced run had 75% on rings.

## Options

| Option | What became of it |
|---|---|
| Offer everything again at the seal | Not built. It offers idle connections, and those whose peer has gone for good, when the agents are busiest |
| The agent announces an arrival | Not built. It needs a new message, and wakes processes that have nothing to do with the newcomer |
| **A new slot prompts offers for the other connections to that address** | Chosen. It needs nothing from the agent, and offers only what can be paired |

Only a connection that received ring bytes in its last slot is prompted, so the agent's work at most doubles.

| Share on rings, 10,000 connections, one run of 16 to 36 s each | Before | After |
|---|---|---|
| 3 cores, 10 migrations a minute | 92% | 97% |
| 3 cores, 60 a minute | 62% | 81% |
| 1 core for both programs and the agents, 10 a minute | 75% | 78% |

Another 32 partings on 3 cores gave 90 to 98% each. But one earlier pair of runs on 3 cores gave 74% before and 70%
after, and we could not make that happen again. The lowest of the 32 came when all 10,000 connections were in use
and the channels held 56 to 71 MiB, near the most that two VMs may have, so the budget is our guess.

What remains is the agent's pace, about 70 µs for each connection, and 1 to 3% of the bytes that use TCP even with
no migration.
