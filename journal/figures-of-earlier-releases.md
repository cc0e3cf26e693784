# The manual's figures for 0.3.0 and 0.4.0

These pages and sections are as release 0.4.0 had them. The manual now has only [figures of the current code](../docs/performance.md), and many of these rows have not been measured again.
[The figures of 0.3.0](figures-of-0.3.0.md) and [the cost of 0.4.0](cost-of-0.4.0.md) have their rounds.

## Performance

These figures are of release 0.4.0. They are medians of six rounds for Larkspur and three for the rest, on 8 of a KVM guest's 32 AMD EPYC cores, with over 98% of the bytes on rings.
The stock programs were measured at `d14389a`, before this release's last fixes.
A load is a share of that program's own peak on TCP.

| Work | Scenario | Gain | p99 |
|---|---|---|---|
| Larkspur at 40% | `load` | 3.15 (2.76–3.25) | 1.03 |
| Larkspur at peak | `peak` | 7.64 (4.50–8.97) | 0.20 |
| Redis at peak | `redis` | 10.3 (8.86–13.4) | 0.13 |
| nginx at peak | `nginx` | 3.90 (3.78–4.01) | 0.26 |
| Go's `net/http` at 40% | `go` | 1.71 (1.51–1.84) | 1.09 |
| Go's `net/http` at peak | `go` | 1.75 (1.54–1.99) | 0.77 |
| Unary gRPC in Go at 40% | `grpc` | 1.55 (1.44–1.62) | 1.01 |
| Unary gRPC in Go at peak | `grpc` | 1.47 (1.43–1.51) | 1.03 |

**All other figures are of release 0.3.0.** Those for streams, `sendfile`, and servers that fork, execute or pass descriptors no longer apply, since
much of that traffic now [stays on TCP](../docs/guarantees.md#sockets).
All were measured at commit `81929a1`, on KVM guests with 8 AMD EPYC cores and Linux 7.3. Waking an idle core is slow there, so expect
lower ratios on bare metal. [The journal](figures-of-0.3.0.md) has further rows and profiles.

### Method

    sudo nearwire bench load --quick      # the 40% row
    sudo nearwire bench SCENARIO --rounds 5 [--variant old=BUILD] [--json]

Each trial has a fresh [lab](../docs/contributing.md#the-lab), with every VM in its own session and CPU cgroup. Each round has a fresh seed and a shuffled order of paths, and every
answer is checked. A figure is the median of five or seven rounds unless it says otherwise, with their range in brackets. No round is left out.

| Term | Meaning |
|---|---|
| Gain, p99 | Requests per CPU-second, or the 99th percentile of latency, over TCP's in the same round. CPU time includes agents and the kernel |
| Larkspur | 40 single-threaded services with 12,000 connections and 13 calls a request. Messages average 5 KB; 128 B in the small mix, and 15 KB in the heavy one |
| Load | An open loop at a share of TCP's peak. The peak is a closed loop |
| TCP | veth pairs and a bridge, with Reno and an MTU of 1500 |
| Floor | Larkspur on bare queues in shared memory, with no socket semantics or migration, on as few [homes](../docs/architecture.md#homes) as keep p99 within TCP's |

### Larkspur

The last three columns are those paths' gains.

| Work | Scenario | Gain | p99 | Sockmap | Floor | 0.2.0 |
|---|---|---|---|---|---|---|
| 2% load | `load` | 1.96 (1.54–2.19) | 1.05 | 1.34 | 2.17 | 1.40 |
| 10% | `load` | 2.28 (2.02–2.84) | 1.47 | 1.50 | 2.91 | 1.37 |
| 40% | `load` | 3.13 (2.23–3.76) | 0.55 | 1.48 | 3.37 | 1.62 |
| 75% | `load` | 2.92 (2.29–3.18) | 0.12 | 1.42 | 3.57 | 1.59 |
| 40%, small mix | `mixes` | 3.19 (2.87–3.98) | 0.49 | 1.47 | 3.64 | 1.62 |
| 40%, heavy mix | `mixes` | 3.04 (2.50–3.23) | 0.63 | 1.65 | 3.37 | 1.73 |
| 40%, 50 µs of work a call | `work` | 1.57 (1.45–1.75) | 1.14 | 1.28 | 1.70 | 1.26 |
| 40%, 85% local, 60 migrations a minute | `locality` | 1.60 (1.18–2.07) | 1.21 | | 2.00 | 1.11 |
| 40%, beside batch jobs | `batch` | 1.85 (1.58–2.13) | 0.14 | 1.63 | 2.26 | 1.79 |
| 40%, 160 services on 32 cores; three rounds | `large` | 2.62 (2.43–2.71) | 0.73 | 1.64 | 3.73 | |
| Peak | `peak` | 6.67 (4.93–7.82) | 0.22 | 1.93 | 7.79 | 4.28 |
| Peak, heavy mix | `mixes` | 5.26 (4.05–5.98) | 0.30 | 2.11 | 4.98 | 3.56 |
| Peak, 85% local, migrating | `locality` | 2.10 (1.95–2.46) | 0.57 | | 3.00 | 2.02 |

At 40%, Nearwire serves 2.14 times sockmap's requests. It serves 2.0 times those of release 0.2.0 (`76ab6bf`), and 2.1 times
the `baseline` commit's (`bfc806d`). At peak those two are 1.5 and 2.1, and with the heavy mix p99.9 is 0.99 times `baseline`'s.

Homes give half of the gain at 40%. Without them it is 1.61. Given homes too, TCP gains 1.08 and sockmap 1.90.
**Homes lengthen the tail at light load.** At 10%, `homes = false` gives a p99 of 0.78 and a gain of 1.54.

![Cores used and p99 against load, for TCP, sockmap, Nearwire and the floor](latency.svg)

The plot has three rounds of `nearwire bench curve --json | tools/bench/plot_curve.py`. A line ends where any round fell behind.

| Event | Scenario | Result |
|---|---|---|
| Batch jobs on every core | `batch` | The jobs get 1.20 times as much done as beside TCP |
| A step from 10% to 100% | `step` | p99 in the next second is 0.07 |
| Three times TCP's peak | `overload` | p99 is 3.0 ms (1.9–42) |
| Then a second at twice that | `overload` | It recovers at once, or in 3 s at worst |
| Ten agent kills and a reload | `restarts` | 99% of bytes stay on rings, and p99 is 1.26 times its usual value |
| A busy VM migrates; three rounds | `migration` | Agents add 3 ms to its pause. It is on rings 109 ms after it returns |
| Shared memory | `load`, `peak`, `mixes` | 81 MiB at 40% and 93 at peak; 194 at the heavy mix's peak |

### Stock programs

| Work | Scenario | Gain | p99 | Over 0.2.0 |
|---|---|---|---|---|
| HAProxy, nginx, Node, Go, Redis and PostgreSQL in a chain, at 40% | `chain` | 1.49 (1.37–1.85) | 1.08 | 1.50 |
| The chain at peak | `chain` | 1.77 (1.42–2.07) | 0.64 | 1.04 |
| memcached at peak | `memcached` | 9.25 (8.21–11.5) | 0.29 | 1.15 |
| PostgreSQL at peak | `pgbench` | 2.06 (1.55–2.13) | | 0.93 |
| One stream of 4 MiB writes | `stream` | 3.27 (3.11–3.63) | 0.48 | 0.98 |

Under a CPU quota that suits TCP (`quota`), Redis takes 0.44 to 0.75 times TCP's CPU at loads from 5% to 75%, and is never throttled.

### Work that rings help little

All rows but `prefork`
use `--turns`, in which the paths alternate several times in each measurement, and the load stops between turns.

| Work | Scenario | Gain | p99 | An agent's cores |
|---|---|---|---|---|
| Larkspur with no local peer, at 20%, 75% and peak | `remote` | 0.98, 0.98, 1.00 | 0.90, 0.80, 0.97 | 0.013 |
| Go between hosts: framed RPC, `net/http` | `go-remote` | 1.01, 1.00 | 0.94, 1.01 | 0.003 |
| Connections of 1 to 20 requests, to a server that preforks or passes descriptors | `short` | 0.95, 0.95 | 1.09, 1.07 | 0.003 |
| To one that forks or execs for each | `short` | 0.88, 0.85 | 1.16, 1.21 | 0.003 |
| A connection for each request: nginx, a prefork server | `connect` | 0.95, 0.96 | 1.06, 1.04 | 0.002 |
| HAProxy with `NEARWIRE_EAGER=1` | `eager` | 0.93 | 1.39 | 0.007 |
| 250 clients and 250 workers: 12,000 and 50,000 connections | `prefork` | 1.56, 1.09 | 0.78, 1.16 | 0.037, 0.097 |
| Busy blocking connections: 1, 4, and 8 to 64 | `blocking` | 2.13, 1.95, 1.20 | 0.93 at most | 0.005 |
| Larkspur at 2% on one core; at 10% on two | `small-hosts` | 0.94, 1.90 | 0.62, 0.90 | 0.019 |
| `sendfile` of 64 MiB; nginx with 1 MiB files | `sendfile` | 1.38, 1.10 | 0.80, 1.19 | 0.006 |
| The worst of a sweep's 27 cells: connections of up to 30 requests | `scales` | 0.85 | 1.15 | 0.008 |
| Its worst p99: 1,000 threads | `scales` | 2.79 | 1.59 | 0.009 |
| Its busiest agent: connections of up to 100 requests | `scales` | 2.37 | 0.69 | 0.35 |

## Scale

The target is 64 hosts of 40 VMs, each host with 12,000 connections. This page shows how little the gain changes as a fleet grows.
Its figures are of release 0.3.0. [Performance](#performance) has the figures for one host.

### Speed on 64 machines

Make a key as for [a fleet](../docs/fleet.md#joining-hosts), and run this on every machine, with its own position as `N`:

    sudo tools/lab/fleet_load.py run --machines ADDRESS,... --machine N --key-file fleet.key --mtu 59000 --start UNIX_TIME \
        --sizes 4 64 --local-share 0.85 --mix small --rate 1500 --steady 0 --watch 60 > N.json
    tools/lab/fleet_load.py sum 0.json 1.json ...

The machines form fleets of each size side by side, so every machine is compared with itself. Each runs Larkspur, the model of a shop, at 1,500
requests a second with small messages, and 15% of its calls leave the machine. TCP and Nearwire take three turns each, in shuffled order.

The machines were KVM guests with 4 cores and Linux 7.3. Their links were tunnels in user space, which took about a core on either
path and stalled for seconds now and then. That CPU time is counted, and the tunnels set the p99. Figures are medians over 63 machines, since one was destroyed later.

| Machines in a fleet | 4 | 64 |
|---|---|---|
| Requests per CPU-second over TCP's, in each round | 1.21, 1.20, 1.21 | 1.16, 1.19, 1.17 |
| Busy cores: TCP, Nearwire | 2.58, 2.09 | 2.80, 2.37 |
| Of those, outside the lab: TCP, Nearwire | 0.96, 1.06 | 1.24, 1.31 |
| p99: TCP, Nearwire | 23 ms, 22 ms | 103 ms, 121 ms |
| Bytes in shared memory | 84% | 84% |
| The agent's share of a core; its memory | 6.0%; 41 MiB | 6.4%; 42 MiB |
| Requests verified; wrong or failed | 2.8 million; 0 | 2.8 million; 0 |
| Verdicts that a living host was silent | 66 | 0 |

At 64 machines Nearwire's p99 is worse than TCP's, and the agent takes over 2% of a core.

### A machine is destroyed under load

One of the 64 was destroyed during the `--watch` period, in which each machine reports once a second. Its partners had 3,433 errors in the report 2 s later and the other 64 in the next, and no answer was wrong.
The median machine's p99 for each second was 31 to 259 ms in the five seconds before, and 150 to 759 ms in the five after. From then on 3% of requests failed, since they needed the dead machine's services.

`tools/lab/fleet_faults.py` runs the [chaos checker](../docs/guarantees.md) across machines, and times each error exactly. [The journal](scale.md) has its results for release 0.2.0.

## Crash detection with real agents

These are from `tests/fleet/measure_agents.py HOSTS VMS`, on AMD EPYC cores of a KVM guest.

| | 64 hosts of 4 VMs, on 8 cores | 10 hosts of 40 VMs, on 4 cores |
|---|---|---|
| An idle agent, median | 0.57% of a core | 0.48% |
| VM crash to error | 0.20 to 0.23 s | 0.21 to 0.23 s |
| Host crash to error | 1.34 to 1.48 s | 1.35 to 1.47 s |

With 120,000 connections to a host that crashes, the last error comes after 1.8 s on 4 cores. When the cores are overloaded, errors can take over 2 s.

## Costs of the search and of a start

The search for instructions takes 6 ms for glibc and 30 ms for Caddy, so its results are saved: root's in `/var/cache/nearwire/sites`, and
other users' in `/tmp/nearwire-sites-UID`. They are checked before use, and may be deleted. For a read-only image, run
its program once as root while building it.

The search also reads all the constants that a linker has made executable, as in LLVM's and CUDA's libraries. For a file with 299 MiB of them, that adds about 65 ms to a
start with no saved results, or 0.8 s if the file is read from disk.

These costs are from an 8-core KVM guest on AMD EPYC with Linux 7.3.

| What | Added by Nearwire |
|---|---|
| A start with no thread or TCP socket | 0.15 ms |
| A start with one | 0.85 ms for a small C program, and 1 to 2 ms for Node |
| Memory of a process with a socket | 0.35 MiB, in 0.5 MiB of address space. Each thread takes 128 KiB more address space |
| A `send`, `recv` or `epoll_wait` on TCP | 33 to 44 instructions |
| A call that is not on a socket | 14 to 19 instructions |
