# Faults that have no script

[Known faults](../docs/known-faults.md) lists those that have one. These were read from the code, or seen too seldom to reproduce.

- If `/run` stays full through several hundred changes to other hosts' VMs, the agent stops storing them. A new worker then gives no error for such a VM whose host has just crashed.
- A VM that CRIU moves without a rest [hears late of a crash](chaos-by-criu.md). A restored connection can also stand still for 6 s or more, until its kernel sends again.
- While something holds the kernel's lock on links, some errors for a crash come late.
- A spawned child can hang if its parent holds a robust mutex, and dies with the child in a new PID namespace or executes a program just then.
- A connection on TCP can stand still for some seconds with unsent bytes in its kernel. The likely cause is the kernel's BBR congestion control.
- On saturated cores, a killed agent or a crashed target can keep a migrating VM frozen for up to 10 s, and a crash's error can take over 2 s.
- If the agent is stopped while it has borrowed a socket, epoll can still report that socket after its last close. A program outside Nearwire that has taken such a socket loses those registrations at its owner's close.
- An idle program keeps an ended channel mapped until its next socket call, if it sleeps outside `poll`, epoll and `accept` or shares an epoll set between threads and processes. So does one with threads that sleeps in `accept` after it has been near its descriptor limit.
- If a new agent is frozen for over a second while it recovers, a child of a worker that was killed just then can [wait for seconds and lose its connection](promises-of-0.6.0.md#what-broke).
- On overloaded cores, a read that does not block can give fewer bytes than a peek has just shown. The next read gives the rest.
- A kill in the middle of a recall, after a drain, gives every byte and then a reset. A child that is already reading, or a reader that CRIU has restored, gets only the part of a failed recall that its kernel has, and then the error.
- A holder with a slot and the kernel's TLS layer sends a FIN where it means a reset.
- `shutdown(SHUT_RDWR)` resets if recalled bytes take over 0.2 s to arrive, or exceed half the receive buffer. `splice` and `SO_RCVLOWAT` may wait a second for each socket while the agent is frozen.
- A process that takes a socket with `pidfd_getfd` does not undo a close's reset, or carry out a shutdown that was put off.
- With hidden tickets, a writer that sleeps in a call which cannot be repeated is not roused to recall. A host that falls silent still has its finished sockets reset.
- A loan resets a socket's `net_prio` index, and its `net_cls` class where the agent's cgroups are read-only, as under the chart. `setgroups` does not part a family.
- A family's pool does not grow while one of its workers is idle.
- After the upgrade, a program of 0.5.0 with unread ring bytes can get `ENOBUFS` from `SO_RCVLOWAT` or `O_ASYNC`. A repeated `vm add` under QEMU can overwrite a newer declaration.
- A static container that is not root's does not start if `/dev` has mode 700. Where the agent may not call `pidfd_getfd`, as under nspawn, rings are still granted.
- When a process that has forked is killed on unread ring bytes, its peer's `epoll_wait` can [show a FIN just before the reset](bugs/forked_readers_death_shows_a_fin_first.md).
- A thread that closes a socket without removing it from its epoll set can get its event for some milliseconds more. That was seen on saturated cores, during migrations and agent kills, in a server whose threads add sockets to each other's sets.
  It did not show when each thread added its own. The likely cause is that the adding thread loses its core inside `epoll_ctl`, and the guest keeps the socket open for that call.

## Seen once beside the work on limits

All were on overloaded cores, and none is traced.

- `chaos` had a crash's error after 3.2 s, in 1 of 12 runs, and in none of 4 on 6286845a. The dead VM's agent was killed 0.2 s after the crash, and the partner then migrated three times. One of its connections was left until the VM's next run. The dead end had unread bytes.
- `chaos` had an error after 2.007 s, in 1 of 20 later runs. The VM crashed in a migration, and its partner was paused for 0.5 s in one of its own.
- `chaos` had a Go client read 96 MB by TCP from a neighbour, with no fault to excuse 9.6 MB of it, in 1 of the first 12 runs.
- `agent_networks` got `EHOSTUNREACH` from a plain `connect`, while a swarm of 300 agents ran beside it.
- `firewall_forgets_half_closed_stream` had six connections blocked, beside a test with 1,000 namespaces.
- `killed_parents_grandchild_is_reset` failed 2 of 6 runs at a load of 400, on 6286845a. [A slow search](bugs/slow_search_resets_heir.md) gives the same output.
- `placement.homes` failed once in nine runs, and its output was lost.
- Three threaded servers stalled together for 1.16 s, under migrations and kills of the agent.

## Shown by testers, and not yet among the project's scripts

Each still showed on 9ff3fe09. No cure has been tried.

- A VM's `--pid` is restarted at once in its namespace, and the new run's first connection is reset.
- A migration is called off, and the target's copy is killed. The original's connection is reset.
- A standby takes a dead host's address, and talk with it hides the crash from a VM with the default tenant.
- A dense host's errors are late after its agent is killed.
