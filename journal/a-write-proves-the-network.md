# A write proves the network

This replaces the probes that [followed each change](rings-obey-the-network.md) as the way in which rules are enforced.

## The problem

Rings carried bytes until a probe had failed. Testers found [three ways past a rule](bugs/idle_connection_passes_old_firewall_rule.md), each a connection that the probes had missed.
They also found that [the probes reset idle connections](bugs/probe_resets_idle_connections_in_firewall_restart.md). And the timers added up to 920 ms, against a promise of 1 s.

## The rule

After a change, a socket writes to its ring again only once TCP has taken a write of its own. A run never began before TCP's bytes were all acknowledged, so nothing more is needed:
a blocked socket stays on TCP, and meets there what it would have met without Nearwire.

The agent adds one to a count in each channel of the changed VM or host. A writer compares that in its upkeep, which is at most 4 ms old, and between the records of a long write.
So the short path has no new instruction. A socket with no slot goes by the time of the last change in its mailbox, or in the agent's `Attach`.

| Option | Why not, or why |
|---|---|
| Mend each miss of the probes | Not built. The probes' harm would stay, and so would the 920 ms |
| Probe the busy connections, and close the rings of idle ones | Not built. Guest and agent would have to agree on which are idle, and all the old machinery would stay |
| The guest sends a probe, and waits for its answer | It needs `CAP_NET_ADMIN` |
| Keep the count in the mailbox | A change in one VM would disturb all connections of its partners, and a VM with its own kernel would need new messages |
| Every writer tries TCP, told by its channel | Chosen |

## What is left for probes

- The periodic probe is as before. If it goes unanswered, that counts as a change too.
- A request can go by ring between a change and the news of it. A firewall that has lost its table then drops the answer, until it sees a packet from the client. So a connection that was
  in use at the change is probed, once the network has been left alone for 0.5 s. The agent hears events at once, which keeps that gap short.
- A new worker probes every connection, and tells the writers nothing unless a probe fails. So a reload still puts no byte on TCP.
- Under `NEARWIRE_EAGER` a socket that takes a slot writes to it at once, and asks for a probe as before.

`ss` calls a connection blocked if TCP has sent its bytes three times in vain, or if its last probe failed and no byte has passed since.

## What it costs

Each change costs each connection of that VM or host one write over TCP in each direction, and a recall of its unread bytes. Events that keep coming are told five times a second at most.
So under constant rewrites, a connection that writes less often than the rules change uses TCP. The earlier design was chosen to avoid just that, and paid for it with the bugs above.
This cost has not been measured on a dense host.

A process's first connection is older than its session, so each direction needs one write over TCP after that has begun.

## Wrong guesses

- We meant to treat the first reading of a VM's legacy rules as a change. That would have sent one write of each new VM over TCP, at some moment in its first 200 ms. It now only draws probes.
- One slow reading of those rules counted as a change too. The watch now saves up its rest, so that only tables which are always slow to read do.
