# Commands on a busy host

## The problem

At 75% of TCP's peak, [`agent drain` collapsed a dense host](bugs/drain_collapses_busy_host.md), and so did a smaller budget. One or two seconds of overload are enough, since clients' retries then keep the host full.
The aim was no failed request, and a p99 of at most twice TCP's in the worst second. **The collapse is gone. The aim for p99 is met in some runs of a drain and of its undoing, and missed elsewhere.**

## Method

Larkspur ran in 110 VMs of 4 workers with 50,000 connections, on 8 cores, at 4,300 to 5,100 requests a second. That was 75% of a peak that TCP had just reached, or about as much. As a rule one VM was replaced every 5 s.
**The machine's other 24 cores were overloaded by builds, and share their cache with these.** So TCP's peak was under half of its quiet value, and the figures are noisy. TCP's own p99 at that load was 16 to 137 ms over 4 s, and 46 ms in its worst second of one run.
Old and new did not take turns.

## The rules

**A guest does not ask for what would be refused.**

| Switch | What the guest does |
|---|---|
| `drain`, `tcp --vm` | Its mailbox says so, and it seeks no slot. It still signs its tickets, or every connection would have to return by an offer |
| `tcp --port` | It keeps the offer itself, as it does for a peer on another host |
| A spent budget | The agent's `Decline` has a reason. The guest then makes no offer, and asks ever less often |

The agent examines no offer that the policy forbids. Those still come from VMs with their own kernels.

**Seals take the time that the host can spare.** They go by the idle cores beyond a fifth, and end within 8 s in any case. The command returns afterwards, so its promise holds. Up to about a thousand connections are sealed at once, as before.
The quietest channels go first. For a budget, those go first that have the fewest busy connections for their memory. A departure, a crash, a change of tenant and a change of the network are not paced.

**The end of a switch is a start.** Processes return through [the intake](cold-starts.md), and even busy ones wait for their turn.

## What each step gained

Each cell is the worst second's p99 in ms, for each run.

| | `drain` | `undrain` | `budget 16MiB` |
|---|---|---|---|
| Before | Collapsed, with 20,700 failures in 12 s | | Collapsed |
| Guests are told, and seals are spread evenly over 3 s | 759, 969 | 1,569, and 3,003 with 281 failures | Collapsed twice |
| Seals go by idle cores, the budget keeps busy channels, and the intake paces the return | 52, 26, 275, 32 | 459, 152, 692 | 300 |
| Busy processes wait for the intake too | 21, 33 | 63, 51 | |

The last step makes the return to rings take about 12 s in place of 5. The second row's `undrain` began on a host that was still behind.

The tester's script passed three times of three with the third row, with a p99 of 359, 94 and 480 ms in the 6 s after the command, and 388, 101 and 169 ms in the next. It allows 500.
With no deploy, five drains had no retry and no failure. With it, a run had up to two failed requests. We take those to be three tries at a stopping VM, and have not shown that.

| Other actions, with the third row | Worst second | Failures |
|---|---|---|
| `tcp --port` for every service | 296 | 1 |
| `tcp --vm` for three VMs | 24 | 0 |
| `budget default` after 16 MiB | 455 | 0 |
| A reload | 221 | 0 |
| A kill of the worker | 87 | 0 |
| A VM's crash | 363 | 0 |

## Wrong guesses

- **Telling the guests would be enough.** A whole host's seals cost the agent 2.6 CPU-seconds, and the programs about as much. Spread over 3 s, that still filled the host just as all traffic had reached TCP.
- **A budget should seal the largest channels.** That left every process a few quiet ones. All paid for waiting on both paths, and almost no traffic gained. We changed this together with the pace, so its own gain is not known.

## What stands in the way

- **A drained dense host costs more than TCP,** against a goal of 0.98. Side by side on four cores each, at 1,500 requests a second, it took about 3.2 cores against 2.5, with the profiler on the drained side's cores.
  The library's entries were 8% of its busy time, nearly all in four short functions that each process finds cold. The raw socket with which a census overhears handshakes is open throughout a deploy, and sees every packet, for about 2%.
  The rest is spread over the kernel, and we did not explain it. So 75% of TCP's peak is nearly all that a drained host has, and that is the tail after a drain.
- **When all VMs leave, p99 is still 34 times TCP's** (`bench dense-commands`, one run, with no failure). A fifth of the cores' time is idle meanwhile.
  A departure and its arrival cost about 130 ms of CPU time in one burst, by the profile, and the median request takes 24 to 27 ms. A departure cannot wait, so this needs a cheaper seal. We built none.
- **A raised budget** lets every process ask at once, at the pace of desks alone. A reload takes two cores for a second or two.
- `agent leave`, `SIGINT` and the end of `restart_seconds` still send everything to TCP at once. We did not measure them.
