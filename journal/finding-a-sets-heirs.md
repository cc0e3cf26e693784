# Finding the heirs of an epoll set

## The problem

A set without `EPOLL_CLOEXEC` goes to every command that its server runs. Any descendant of that command may wait on it, and hears only
the kernel. The kernel does not say who holds a file.

## Options

| Option | Outcome |
|---|---|
| Watch only the process that executed | Release 0.3.0. A grandchild hung |
| A pipe that goes with the set, and hangs up with its last heir | Not built. A program that means to keep the set closes all else |
| TCP for good after any `exec` | Sure, but it takes Erlang off rings |
| Search `/proc` for holders that were born since the `exec` | Built, and taken out |
| **TCP for good if that process ends with the set. If it closes it, examine its descendants** | Chosen. [One `system` costs a server its rings](bugs/epoll_set_stays_on_tcp_after_system.md) |

## The search

When the process that had the set ended, the guest read each process's birth time, and compared the younger ones' epoll descriptors with
`kcmp`. With no holder found, rings returned. It passed its tests, and had three faults.

- Finding nobody proves nothing. A set that the command had passed to an older process hung, where the chosen rule is right.
- A tester measured a stall after each command: 12 to 25 ms with 800 processes, and 50 ms with 2,800.
- A server that is not root's could not examine other users' processes, and so often stayed on TCP anyway.

We had traded a loss of speed for a hang, which is the wrong way round.
