# What the guest may trust across a restore

CRIU gives a process back its memory, its descriptors' numbers and its ids. Every socket has a new cookie, inode and byte counters, and the
time-stamp counter may be another machine's. Nothing tells the process.

## The clock

The guest stores about twenty readings of the counter: when to call the agent again, when a socket may be offered, when an epoll set last
looked. On a machine that had booted later, all of them lay weeks ahead.

| Option | Verdict |
|---|---|
| Take a time that lies too far ahead as due, where it is read | The first prototype. It cured the session's retry, and left the other readings and every future one |
| Clear all stored readings when a restore is noticed | It needs a list, and a way to notice. An epoll set's list is sorted by such readings |
| An offset inside `rough_now` alone | Fewer edits, but epoll and homes keep bare ticks. An entry that was listed just before the dump would never be reported |
| An offset in every reading | Chosen. No stored reading needs care, and a new one cannot be forgotten |

`checked_ticks` keeps a recent reading, and writes it about once a second. A counter that is more than a second behind it raises the offset. So the
clock notices by itself, with no system call. The stamps in rings stay bare, since the peer has another offset. The short path pays one
addition for a read, and one more subtraction for a write.

Timeouts need the rate too, and only the kernel's clock can show that it has changed. `time_since` compares the two if its last comparison is a second
old. A difference of over a 64th makes it measure again, which spins for about half a millisecond. A timeout that was under way then starts afresh,
unless the kernel's clock bears out its start, so none ends early.

A wrong guess: the offset first rose in steps of 13 s. After a long idle spell such a step lies within the tolerance, and would have been taken for
time that had passed. It is now over three hours.

## Sockets

The guest finds a socket by its cookie wherever its table cannot say: in a `vfork` child, and for a descriptor that arrives. After a restore it found
nothing, and the new holder read past the unread bytes. On another machine it could also find the wrong socket, since each counts cookies from 1.

| Option | Verdict |
|---|---|
| Notice a restore by the process's bell | The first prototype. A forked child has saved bytes and no bell, and a process near its limit gives the bell up |
| A descriptor kept only as a witness | It takes one from the program, and must be given up in the same way |
| A name that the restore keeps, such as a lock or the addresses | AppArmor refuses the lock, and a reset socket has no addresses |
| `kcmp` with the parent, in the child | Containers' filters refuse it |
| Read every cookie at every `vfork` | One system call a socket, under the lock that `accept` needs |
| One of the program's sockets as the witness | Chosen. A look-up costs two more system calls |

The witness has the oldest knowledge: when it is closed, it is checked and hands on to another. Its inode counts too, since two freshly booted
machines give their first socket the same cookie.

A check in the parent is not enough. The kernel gives up a `vfork` that finds a signal pending and makes it again later, so a dump can fall after
the check. The child therefore checks again before it changes its table. Holding the lock from the parent's check to the child's would be simpler, but
would stop every other thread's `accept` and `close` until the child is scheduled.

A socket keeps its first cookie too. That names it in its old slot. [Moving by CRIU](moving-by-criu.md) has how it gets a new one.

## What else was looked at

| What | Across a restore |
|---|---|
| Process and thread ids | CRIU keeps them |
| A hand-back's stamps in the inode's times | Lost. They only correct counts for rings, which a restored socket does not get |
| A doubt's thresholds in the kernel's byte counts | The counts begin again, so the doubt ends later and never sooner |
| The inode of a watched file that shares its epoll data | A mismatch makes the guest ask the kernel |
| The registration for `membarrier` | Made again when it is refused |
| A parked descriptor's cookie | Now read from the socket when it is needed |
| A channel that is not sealed | Cannot be dumped, since its bells lie in the agent's namespace. A bell that can be dumped must come with a check for this: the restored copy of such a channel reaches nobody |
