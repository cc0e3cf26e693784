# Finding the heirs of an epoll set

## The problem

A set without `EPOLL_CLOEXEC` goes to every command that its server runs. Any descendant of that command may wait on it, and hears only
the kernel. The kernel does not say who holds a file.

## Options

| Option | Outcome |
|---|---|
| Watch only the process that executed | Release 0.3.0. A grandchild hung |
| TCP for good if that process ends with the set | One `system` cost a server its rings. A child of a process that had closed the set still hung |
| A pipe that goes with the set, and hangs up with its last heir | Not built. A program that means to keep the set closes all else |
| **Look at the processes born since the `exec`** | Chosen |

## What we chose

When the process that had the set ends or closes it, the guest lists `/proc`, reads each birth time, and compares the younger processes'
epoll descriptors with `kcmp`. The first holder takes the old one's place. One search serves all the commands that have ended.

A process that cannot be examined counts as a holder if the old one has ended. If that has closed the set and lives, only its children do.
Otherwise any later daemon of root's would keep Erlang on TCP. Where `/proc` hides processes, an ended holder counts for good.

## What it costs, and what is left

A search reads one small file for each process, under the process's lock, once for each command. It was not timed.

It misses [an older process that is passed the set](bugs/epoll_set_passed_on_by_heir_hears_nothing.md), and another user's grandchild of a
living holder. It can also miss a child that is born during the search, just as process ids wrap round.
