# Epoll: who reports a socket

This supersedes [readiness.md](readiness.md)'s account of merging, [shared-epoll-sets.md](shared-epoll-sets.md) and
[echoes.md](echoes.md). [epoll-ctl.md](epoll-ctl.md) still holds.

## The problem

Release 0.2.0's epoll took 1,920 lines, and a review found four kinds of fault in it.

- A set with no ring ran all of it: 1,641 instructions and a second system call, for the clock.
- Ready sockets came in the order of their slots. Redis served a stale `GET` in 1,999 of 2,000 tries.
- It guessed which registration a kernel event belonged to, with a filter that was never cleared.
- A forked process that waited on a shared set heard nothing of a socket that only its parent held.

## Where a ring socket's registration lives

Only the last of these was built. The others fell to the counter-examples given.

| Option | Verdict |
|---|---|
| Replace the program's data with a tag while the socket has a ring | Events need no look-up. But the change raises a false edge, and another process that uses the set gets tags |
| Move the registration to a private set | The same, and a registration whose descriptor was closed cannot be put back |
| Learn the registrations from `/proc/self/fdinfo` when the first ring comes, so that `epoll_ctl` can be direct too | HAProxy and others run in a `chroot`, and would never get a ring |
| Keep no record of pipes and other files, and ask the socket whether an event could be its own | Exact except for one-shots, where the guest must know whether the kernel has fired |
| **The program's data stays in the kernel. Every registration has a record** | One hash table finds a watch by its data. A file that the guest does not follow keeps its record until its number is used in the set again, so nothing grows with age |

What made the code simpler was giving each watch one reporter. In 0.2.0 a socket could be reported by its ring and by the kernel in
one call, and the two entries were merged in the program's array. Now an event of the kernel's only puts a watch of the guest's on
the ready list.

**A watch keeps its ring shut until it is sure to hear it.** That one rule replaced a special case for each thing that can go wrong:
no descriptor for a bell, a ninth registration with the same data, another process using the set. It also settled the one thing that
the direct path cannot know, which is whether a one-shot has fired. Such a watch stays the kernel's until the program next arms it.

## Where the bells are

Always keeping them in a private set would have removed the two ways to sleep. But each event of the kernel's would then cost a second
system call, and a listener with `EPOLLEXCLUSIVE` would wake every worker, because the kernel counts only threads that sleep in the set
itself. So they still start in the program's set.

A thread may be asleep on the direct path when its set gets a ring. Waiting for it to wake is not enough: the kernel wakes the newest
sleeper first, so in a pool some never do. They are woken by a level-triggered bell, and carry on with what is left of their timeouts.

## Order

A writer stamps its ring when it finds it empty. The ready list is sorted by those stamps, each clamped to the time between two looks
at the doorbells, so a peer that lies gains one place in one batch at most.

**Wrong guess:** that channels past the 32 whose doorbells are scanned could be merged in later. Their news comes with the kernel's
answer, and a scan before that had already moved the clamp past their stamps: 8 of 40 sockets came last. Such a set now trusts its
order only up to the moment at which it last asked the kernel.

## Timeouts with no clock

A wait passes its whole timeout to its first sleep. After a wake-up for nothing it needs the time that has passed. The vDSO would give
that, but the guest would have to parse it, and valgrind has none. The guest reads the kernel's clock once at start and once more later,
and from then on scales the time-stamp counter, erring on the late side by two parts in a thousand.

## Sets that another process holds

Most children only inherit a set and close it, so holding one costs nothing. A process counts as a user from its first call on the set.

The hard case is a new user that waits for a socket whose bytes already lie in its parent's ring, while the parent is stopped or busy.
Giving up the rings at every fork would solve it, and put Erlang and every server that runs a helper on TCP. Instead the agent seals
those rings and tells the new user which registrations have unread bytes. It reports them itself until the parent has read them.

When the other users have gone, the watches are compared once with the kernel's list in `fdinfo`. **Wrong guess:** that any `epoll_ctl`
by another process could simply bar the set's sockets for good. A child that removes its own pipe before it exits is too common.

## What was given up

- **A hand-back raises one edge** on an edge-triggered watch, with the socket's true mask. Hiding it took a private set, a checksum of
  the socket's state and 150 lines, and still failed in a busy set.
- **If another process leaves a set changed, no socket that it has held takes a ring again.** 0.2.0 gave the unchanged ones theirs back.
- **The code did not get smaller.** It is 2,370 lines against 1,920. Order, the direct path and the new user of a shared set are new
  duties, and take more than the guessing did.
