# True reasons for TCP, and services that keep reconnecting

## The problem

`ss` said "not under Nearwire" of a server that accepts through io_uring, and of a forked child with a quiet connection. Neither had called
the agent. `system_calls` stood for five different causes. Nothing pointed at nginx's default upstream, whose connections end too soon for rings.

## What is done

| Case | Chosen | Not chosen |
|---|---|---|
| io_uring | A process that gives it a socket calls the agent, and says that it may hold sockets that it never saw | Looking for an io_uring among its descriptors: Node and MariaDB have one for files alone |
| A quiet forked child | `ss` itself searches `/proc`, for the rows that the agent could not explain | A session for each child, or for its parent, would slow a server that forks for each connection. A search in the agent would hold up pairing |
| The causes of `system_calls` and `shared` | More words after the reason | New codes, which would break queries on the old ones |
| Reconnecting | `doctor` counts each VM's sockets in `TIME_WAIT`, which are the last minute's connections | Sampling, as `assess` does, misses connections that last a millisecond |

## What is left

- The metrics still count the bytes of the first two under `not_under_nearwire`. Only `ss` takes the second look.
- A closed connection has no process. `doctor` names nginx if it listens in the client's VM, and a server by the name of its process. So
  `python3 -m gunicorn` gets the general advice.
- `doctor` misses connections that end with a reset, and those that the client closes first behind a service's translated address.

## Reference: sockets that stay on TCP

These are the present rules in full. The manual has the common cases.

[Some programs](one-front-end.md#reference-how-programs-get-in) stay wholly on TCP. A single socket stays there for good if:

- its process has passed it over a Unix socket and kept a copy, or it has been taken with `pidfd_getfd`. Listeners do not count;
- it has been passed or inherited through `exec`, and the kernel lacks `CONFIG_DEBUG_INFO_BTF`;
- it was made outside Nearwire, or restored with `TCP_REPAIR` other than in [a migration](moving-by-criu.md#reference-rare-cases-in-a-move);
- it has an option that Nearwire does not know to be harmless, such as time stamps, `SO_RCVLOWAT`, a filter, `O_ASYNC` or kernel TLS;
- it has carried urgent data or a control message, been spliced, or been given to io_uring, asynchronous I/O, NBD or KCM;
- it is in a BPF socket map, whoever put it there, or the firewall has a helper for it, such as FTP's. A sockops program alone, or a map of other sockets, changes nothing;
- while in blocking mode, it has been given a `sendfile` of a file with `O_DIRECT`, of a file of `/proc` or its like, or of most character devices;
- it has been given a `sendfile` of 256 KiB or more while another such file of its process's was unread in a ring. TCP sends those with no copy;
- its process has opened generic or iSCSI netlink or usbip's files in sysfs, or has mounted 9P, since a driver may then get it unseen;
- it was open when a `vfork` child of its process installed a seccomp filter;
- either end has called `shutdown`;
- its epoll set was passed over a Unix socket, or went through `exec` to a program that has since ended. `EPOLL_CLOEXEC` prevents that. Under [the backstop](backstop.md#reference-attaching-the-backstop), rings return once no other descriptor for the set exists;
- in a process with several threads, `dup2` has put it in the place of another open file.

It uses TCP for the time being while:

- another process uses it too, or several processes use its epoll set. A child that has only inherited it does not count;
- it has been passed to a worker that sleeps on it in `poll` or `select`, or in a blocking call beside other threads;
- its thread polls it beside other descriptors, and 15 other threads of the process are doing the same. Threads that poll one socket beside shared pipes do not count;
- its epoll set also watches a perf event or a file of `/proc` or a cgroup, and that set has a one-shot, is nested or polled, or has been through a `fork`. This affects only what it receives;
- its client's recent connections have been [too short to repay rings](short-connections.md#the-decision);
- its writer has filled the ring, until its reader has caught up;
- the host's budget is spent, or the process is within 672 descriptors of its limit (an eighth and 32 of a small one).
