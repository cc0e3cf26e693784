# How connections end

Testers of release 0.3.0 found twelve ways to get a false end of file, a needless reset or old bytes at a death, a close or a
second dial. They had three roots.

## A FIN had too many meanings

A FIN with ring bytes unread could come from a death, from an exit, or from a `shutdown` whose other direction kept its ring.
The writer told them apart by a bit and by timing, and made up an `EPIPE` for a half-closed reader's death.

Now every orderly end seals both rings first, and a reader with unread bytes sets reset-on-close before its FIN. Such a FIN
then means a kill, and nothing else. This deleted the bit, the made-up `EPIPE` and every slot with one sealed ring.

| Option | Why not |
|---|---|
| End both rings only if `shutdown` finds a backlog | It fixes one bug, and leaves the reload, the firewall and three known differences |
| Have the guest take reset-on-close off when one ring is drained | It fixes the reload alone |

**It costs** rings for half-closed connections. A client that sends a request, shuts down and reads a long answer gets TCP's speed.

## The writer waited for a FIN that could not come

A killed process's socket closes in order, so its FIN waits behind any backlog. The writer did not trust the agent's word of
the death alone, because a forked child might yet read the ring. No child maps a channel now, so that word is enough.

The agent knows of a death by the end of the session, and a living guest ends its session too when descriptors run out. Such
a guest has sealed its rings first, and says so in its tenancy.

| Option | Why not |
|---|---|
| Send the dead socket a byte, so that its kernel resets | A holder outside Nearwire would read that byte |
| Have the agent destroy the dead socket | It is exact, but needs a dump of the VM's sockets for each death |

**What is left.** The guest shuts its socket down and holds the error, so that the received bytes stay readable. If more of the
backlog then arrives, the kernel resets the connection too. Reads and writes pass over that second error, and [so now do the others](bugs/death_behind_backlog_shows_reset_twice.md).

## Some calls never asked

A read that began before the socket had a slot returned the kernel's 0 unjudged. Keeping the outgoing ring shut beside such a
read would put every upload with an idle reader thread on TCP. So a direct read that gives 0 now enters the guest, which as a rule
tests one bit. `getpeername`, `TCP_INFO` and `connect` also look for a loss first.

## One mark for a held error

Relatives shared held errors through two tables in memory, one of which filled after 250 resets and was never freed. Each holder
now keeps its own copy, and the first to report it leaves a mark on the socket. That works for any holder, and has no limit.

## Tests that changed

The generated sequences no longer dismiss a child before a half-closed peer dies, nor wait after a write to such a peer. Both
steered round differences that are gone. They no longer expect rings on a connection that has been passed or gone through `exec`,
and leave its later sends out of the share on rings. Nor do they expect rings on an end that has both forked on unread bytes and
used its epoll set, which can bring a hand-back.

`hand_back_swallows_reset_and_reader_hangs.py` now shuts down after the answer has reached its ring, since none would reach it later.

The test of a reader in a memory cgroup counted 12 connections on rings after their writers had shut down. It now requires 12
mapped channels, and unread bytes that the kernel's queues do not have.

## A wrong guess

The first fix for a long write looked for a hang-up outside the turn, and [cut writes short](bugs/hand_back_cuts_blocking_write_short.md).
An existing differential case hung on that before the fix landed. The hang was put down to another change, without a run to show it.
