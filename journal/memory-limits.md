# Who pays for a ring, and how large a pool should be

This supersedes "Shrinking" in [memory-budget.md](memory-budget.md). The rule for sharing the budget between VMs stands.

## The problem

Release 0.2.0 broke programs that worked on TCP. In a 48 MiB memory cgroup a writer was killed, because a shared page is charged to
whoever touches it first and cannot be refused with `EAGAIN`. A reader with 91 MiB unread was killed when a seal copied it all. Each
channel took 8 MiB of address space, so 30 peers exhausted a `ulimit -v` of 256 MiB, and `mlockall` filled every channel.

## Who is charged

| Option | What became of it |
|---|---|
| The writer, as before, with a bound | Not built. The bytes wait for the reader, and a writer near its limit still dies in a page fault |
| The reader, as for a receive queue | Not possible. The writer touches the page first |
| **The agent, which fills each block before it grants it** | Chosen. The host's budget bounds it, and no writer waits for a new page. The first 64 KiB of a pool stay lazy, so that an idle channel costs one page |

Unread bytes still become the reader's own at an `exec` and in a real migration. So the pools of one cgroup's processes stop at a quarter
of its limit, and the rest goes to TCP, where the kernel's rules apply. A seal no longer copies: the socket drains its ring in place.

In the 48 MiB cgroup, with 88 MiB unread on 128 connections and then a migration, the reader's peak is now 13 MiB. On TCP it is 8.

## Address space

| Option | What became of it |
|---|---|
| Small channels for a process that has a limit, and a new channel when one is outgrown | Not built. Moving connections is a stall, just when the load rises. It also misses a limit that is set later |
| Catch `mlockall` and `setrlimit`, and leave the rings around them | Not built. It is a list of known dangers, and misses `prlimit` from outside |
| **Map only the start, and extend it in place** | Chosen. Threads read a channel with no lock, so it can never move. Each lies 16 MiB from the next, in a part of the address space that nothing uses, and `mremap` extends it |

The agent grants only what both sides say they have mapped. A guest maps four times the pool's size, so the pool can double twice without it.
A mapping is made as one page, unlocked and then extended, because after `mlockall(MCL_FUTURE)` a plain `mmap` would fill it.

A server under `mlockall` with 48 peers now has 0.4 MiB of shared memory resident. Two things went wrong on the way. ThreadSanitizer reserves
the quiet area, so there is a second choice below the kernel's own. And under a limit the first channels' growth took the whole allowance,
so growth now leaves a quarter of it.

## Filling blocks made the pools' size matter

Granted memory had always been about twice what was touched. Now all of it was resident. And the new writer asks early, from the pool's last
quarter, and never waits. Larkspur's peak went from 56 MiB to 220, against a goal of 96.

We first tried smaller steps and shorter holds, one run each on a busy machine.

| Growth, what is kept, and for how long | Shared memory |
|---|---|
| Double; twice the peak; 16 s | 217 MiB |
| The same, with blocks not filled | 128 MiB |
| A quarter; 1.5 times; 16 s | 161 MiB |
| A quarter; 1.5 times; 4 s | 148 MiB |
| A quarter; 1.34 times; 1 s | 114 MiB |

None reached the goal, since every pool grew to its worst burst. Little is in flight at any one moment, but 144 worst bursts add up. So the
question became how often a pool is short, not whether. Writers count shortages in the channel, and ask only when the count reaches a price that
the agent sets. Counting by messages would have woken the agent hundreds of times a second.

All but the last row are Larkspur's peak on a quiet 8-core KVM guest.

| Price | Shared memory | Bytes on rings | What was wrong |
|---|---|---|---|
| None (three rounds) | 220 MiB | 100% | |
| By the host's memory in use (three rounds) | 81 MiB | 98.6% | 160 services got the same 86 MiB, and spilled a seventh of their bytes |
| By the square of the pool's own size, counted for 1 s | 107 MiB | 99.4% | One burst paid the price, so pools grew and shrank by turns: 27% of the agent's time |
| **The same, with a count that fades by a quarter each second** | 93 MiB | 98.9% | That fell to 10% |
| The same, at 1.1 times TCP's peak (three rounds) | 80 to 86 MiB | 99.0% | |

The first price cost no speed: 0.99 to 1.21 times the requests per CPU-second of no price, in the same rounds.

Two more faults were found by other tests. A spill of 900 KB counted as one shortage, so a large write now counts by its size, and says how much
it lacked. And one VM that hoarded memory raised the price for all the others, so what a VM holds beyond a sixteenth of the budget is left out.

The chaos checker then found replies of 1 MiB with only 33 to 49% of their bytes on rings. Only the first spilled write of a reply was counted, since
the ring is closed for the rest. The count was linear in size against a square price. And a reply was often over before the agent read the first
request to grow. Now a whole burst counts, its part past 256 KiB by the square, and writers leave its size in the channel. That took Larkspur's
peak to 105 to 110 MiB in two rounds, so the price went up by two thirds. [The manual of 0.4.0](figures-of-earlier-releases.md) has later figures.

No grant can beat a burst on a new channel. 64 KiB is written in about 20 µs, and the agent needs several times that to wake. Such a burst spills.

## A sixteenth of the limit was more than the program had to spare

A chaos run set a program's `RLIMIT_AS` to 2 MiB above its size, and the program died of `bad_alloc`. Channels could take a sixteenth of the
whole limit, however little of it was left. In a test with 12 MiB to spare, one channel took 8 MiB. That run's record does not show
which allocation failed, so this cause is inferred.

| Option | What became of it |
|---|---|
| No rings under any limit | Not built. Services often have a generous one |
| **A quarter of what the program leaves unused** | Chosen. It reads `/proc/self/statm`, and only under a limit. By itself it fails a program that grows later |
| **Leave the channels when `mmap`, `mremap` or `brk` fails, and make the call again** | Chosen too. Descriptors are given back in the same way. The connections pair again if there is room |

A growing stack makes no call, and a channel with unread bytes stays mapped until they are read. Each channel's first 52 KiB are never unmapped,
since threads read them with no lock. The first rule is what bounds those three.

The two tests of memory cgroups also pass with cgroup v2, on Debian's Linux 6.1 under emulation. That was one run by hand.

## Reference: settings and limits

These are the present rules in full. The manual has the common cases.

A single host needs no configuration. The agent reads `/etc/nearwire/agent.toml`, or the file named by `--config`, and
then each `--set KEY=VALUE`, whose value is bare or written as in the file. `nearwire agent reload` takes up a change.
It first has the program on disk check the settings and the fleet's key, and keeps the old ones if the new ones fail.
A new `fleet.listen` must be an address that the host has.

| Key | Default | Meaning |
|---|---|---|
| `name` | The machine's | The host's name in logs and figures |
| `budget` | `"auto"` | The most shared memory on the host. `auto` is 256 MiB, and more with over 40 VMs or 1,024 channels. It stops at 1 GiB, a 32nd of the machine's memory or a quarter of the agent's limit. In a size such as `"256MiB"`, `M` and `Mi` mean MiB, and `MB` is 10⁶ |
| `cgroup` | None | A cgroup2 folder above every VM's processes, to which the agent attaches the programs for [tickets](proving-a-pair.md#reference-connections-without-a-ticket). The service needs none if `/sys/fs/cgroup` is cgroup2 |
| `homes` | `true` | [Gather threads on few cores](one-rule-for-placement.md#reference-the-rules-of-homes) |
| `wide_families` | `false` | Let a service's workers [share channels](../docs/architecture.md#desks-and-families) even if they cannot read each other's memory. Each can then read and damage the others' connections. A change affects only new channels |
| `probe_seconds` | `30` | How often a connection on rings [is probed](rings-obey-the-network.md#reference-probes-and-firewalls), or `0` for only after a change of the network |
| `restart_seconds` | `60` | How long rings wait for the next agent after `SIGTERM` |
| `tcp.vms` | `[]` | The whole names of VMs that stay on TCP, such as `["db", "shop/cart"]`, or `"shop/"` for a whole Kubernetes namespace. A name with a comma, `*`, `?` or a space at either end is refused. For a VM that has such a name, use `nearwire agent tcp --vm` |
| `tcp.ports` | `[]` | Ports that stay on TCP, such as `[22, "8000-8099"]` |
| `tcp.first_exchange` | `false` | Keep each connection on TCP until it has carried bytes both ways, or 64 KiB, for a firewall that reads first bytes. Without a ticket, it stays there for six calls |
| `containers.by_default` | `true` | Whether a [container](../docs/containers.md) with no annotation uses Nearwire |
| `discovery.enabled` | `false` | Register each `ip netns` namespace, trusting it with its own addresses. `vm add` overrides this. After `vm remove --crashed`, its next connection registers it again. After a plain `vm remove`, the next reload does. Neither happens while a running VM has its address. A namespace is left alone if its name has had another [tenant](../docs/tenants.md). It gets a departed VM's address only once it has a connection |
| `discovery.folder`, `discovery.tenant` | `"/run/netns"`, `""` | Where those are mounted, and their tenant |
| `metrics.listen` | Off | `HOST:PORT` or `:PORT` for Prometheus and `nearwire traffic`. It has no authentication, and shows the VMs' names, programs and peers |
| `log.level` | `"info"` | `debug`, `info`, `warning` or `error` |
| `fleet.listen` | Off | `HOST:PORT` at which [other agents](../docs/fleet.md) reach this one |
| `fleet.peers` | `[]` | Some other hosts. An IPv6 address goes in brackets. A name may stand for many, and is looked up every 30 s |
| `fleet.key_file` | `"/etc/nearwire/fleet.key"` | The fleet's secret, of at least 32 bytes. Every byte counts, even a final newline |
| `fleet.second_key_file` | None | Another key that is accepted and not used, while you [change the key](../docs/fleet.md#maintenance) |
| `fleet.partition_ms` | `1400` | [How long a host may be silent](asking-before-a-reset.md#reference-crash-detection): up to `3600000`, `"patient"` or `"never"` |
| `fleet.directory_hosts` | `256` | In a fleet of up to so many hosts, the agent [learns of every VM](asking-before-a-reset.md#reference-crash-detection) |

| Variable | Meaning |
|---|---|
| `NEARWIRE_STATE_DIR` | The agent's state folder, like `--state-dir`. The default is `/run/nearwire/agent` |
| `NEARWIRE_HOMES=0` | The program gets no [home](one-rule-for-placement.md#reference-the-rules-of-homes) or seat. It then uses more CPU time, and never queues while a core is idle |
| `NEARWIRE_SPIN=0` | The program never spins while it waits, nor waits for room in a ring. That saves CPU time, and slows the quickest exchanges |
| `NEARWIRE_SECCOMP_TRIAL` | `yes` lets Nearwire [try an inherited seccomp filter](inherited-filters.md#reference-inherited-filters), and `no` forbids it |
| `NEARWIRE_FRONT_END` | `raw` starts every program by [the loader](one-front-end.md#reference-how-programs-get-in), and `libc` none |
| `NEARWIRE_EAGER=1` | For tests: the program asks for rings at once, and a connection's first blocking call waits up to 30 ms for them. With `wait` for `1`, a non-blocking call waits too. `patient` is `wait` with a limit of 20 s, for tests in which both ends are sure to ask |

### Limits

Past these limits, traffic stays on TCP and no connection fails. One VM gets at most half of what the others leave of
the agent's open files and waiting requests.

| Resource | Limit |
|---|---|
| Shared memory | `budget`. One VM gets under three quarters of it, and one pair of VMs a third |
| Shared memory of one program | A quarter of its cgroup's memory limit, a sixteenth of its `ulimit -v`, and a quarter of what it leaves unused of that |
| Channels, which hold the rings between two processes or [families](../docs/architecture.md#desks-and-families) | 1,024 for a process, and 50,000 on a host, or more in proportion if `vm.max_map_count` is above 65,530. Each takes one of a process's descriptors, and one for each worker at its other side |
| The agent's open files | Three quarters of its hard limit, after 32 for itself. Each process under Nearwire takes four. A VM takes twelve, and is refused without them. It takes three more while it has such a process |
| Processes under Nearwire | 2,048 in a VM |
| Requests for rings that wait for their other end | 131,072 on a host |
| Sockets that [the backstop](backstop.md#reference-attaching-the-backstop) guards | 524,288. A VM may have as many as are still free. Past that, its sockets behave as without the backstop |
| The agent's time | Half of one thread for each VM |

Most shared memory is charged to the agent, so give it no memory limit below `budget`. The agent refuses more than 1,024
VMs, 256 addresses for a VM, 127 bytes in a name, 4,096 switches, 64 KiB in a request, and 256 clients. `ss` and `top`
cover 32,768 connections of each VM.

### Limits of a channel and a process

Past these limits and [the host's](#reference-settings-and-limits), traffic uses TCP.

| What | Limit |
|---|---|
| One channel | 448 connections, 64 desks a side and 8 MiB. Further ones get another channel |
| Unread bytes in one ring | 1 MiB, or less if the program has set `SO_SNDBUF` or `TCP_NOTSENT_LOWAT` |
| One process | 65,536 sockets on rings, and 15 threads asleep in `poll` on several of them |
| Pipes that any number of threads may poll beside a socket | Four sets of three in a process |
| Registrations with the same `data` in one epoll set | 8 |
| Cores of a machine with homes | 1,024 |
