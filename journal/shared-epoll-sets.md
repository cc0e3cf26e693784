# Epoll sets that two processes hold

Superseded by [who reports a socket](watches-and-the-kernels-set.md#sets-that-another-process-holds).

## The problem

Release 0.1.0 put a tag in the kernel's set in place of each TCP socket's `data`, and its bells beside them. Only the process
that made a tag could read it. Two differences were known: a socket that a child registered gave its parent no event, and a
program that inherited a set got tags for data. Writing cases for the whole kind found more. A child's MOD and DEL were undone
when the socket went back to rings, a one-shot that a child armed again stayed silent, and a program that had the set without its
sockets heard nothing. All of these are in `tests/differential/cases/epoll_sharing.cpp`, and fail on the old library.

## Options

Only the last was built. The others fell to the counter-examples given.

| Option | Verdict |
|---|---|
| Give the data back whenever a set is shared | Every fork shares every set. A MOD for each registration raises a false edge, and going back to tags needs proof that the set is no longer shared |
| Keep the table of tags in memory that forks share | Exact for forks, but exec still needs the data back. A server that runs one subprocess would lose its rings for good |
| Mirror every registration in a private set | Twice the kernel's work, and nobody consumes the edges in the program's set |
| **The program's data, always** | The kernel's set is right for anyone, at any time. The price is finding the watch from the data |

## Finding the watch

A hash of the data finds it, and only the kernel's events pay for that. Data need not be unique: a proxy may give both
sockets of a session one pointer. Where another registration may have the same data, the guest polls the candidates and takes the
one whose mask matches. Registrations without a watch are remembered in a bit array by hash, because their closing is not seen.
Past eight watches with one value, further sockets stay on TCP.

**Wrong guess:** that any candidate whose mask covers the event will do, since the mask may have grown meanwhile. Random epoll
programs, compared with the kernel, found an eventfd's event taken for a reset socket's and widened to its mask. A covering mask
now counts only where the watch would otherwise be reported twice, and the batch has no exact event for it.

Tags had a generation, which dropped a one-shot's event from before a MOD. Without it, a ring and the kernel could both fire the
same one-shot. So a set with one-shots sleeps in a private set that holds the bells and the program's set, and takes the kernel's
events under its lock. A shared set does the same, which keeps bells out of sight. That costs a second system call for a wake-up
by the kernel, and none for a ring's. Other sets keep their bells where they were.

## What one holder does not know

- **Another's `epoll_ctl`.** Holders count changes in a shared page, and exec counts as one. If the count is not a process's own,
  a socket that returns to rings is compared with `/proc/self/fdinfo`, and stays on TCP if they differ. Reading the list after
  every fork would have been simpler, but it is as long as the set, and is read with the set locked.
- **Another's wait.** No ring wakes it. Processes that wait on a shared set, or take it through exec, leave their ids in that
  page, and its sockets stay on TCP while another lives. The strict rule, no rings while anyone else *holds* the set, would take
  them from every event loop with a forked pool of workers.

That leaves a process that waits on a set for sockets that it does not hold, if they were on rings before it first waited, or if it
got the set from a program that runs without Nearwire. Weighed again by argument, and left: the waiter could have the agent seal the holder's
channels, but bytes already in a ring reach the kernel only at the holder's next call, so it would still miss those. Only the strict rule
is exact, and it would cost every forked pool its rings for the sake of a process that cannot read the socket it hears of.

The private set exposed an older fault. The child of a vfork read the agent's notices in `close_range`, and so opened and closed
descriptors in its own table for its parent's state. The parent later closed one of those numbers, by then the private set's, and
`epoll_wait` gave `EBADF`. A vfork's child now reads no notices.

## The array past the count

The kernel writes bells and duplicates into the program's array, and the guest then returns fewer. The first 16 entries are saved
and put back. A buffer of the guest's own would have to be as long as the program's, and would lose edges to a bad array.
