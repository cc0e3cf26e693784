# Soaking a dense host

    nearwire lab chaos --seed 37 --seconds 180 --hosts 2 --vms 110 --programs 1 --calls 1 --larkspur-connections 50000 --larkspur-rate 300

Both hosts shared 8 cores of a busy machine, or 6 from the fourth run on, with the soak's usual budgets of 256 and 8 MiB. Each run checked 30 GB or more.
**None found a wrong byte, a false end of file or a leak, and none kept every rule.** The median error took 1.2 and 1.4 s in the second and third runs, and 0.21 and 0.12 s in the last two.

| Build | Crashes' errors that were late | Needless resets | Other rules broken |
|---|---|---|---|
| 2ef03f79 | 110 of 419, by up to 9.6 s | None | Two waits of 5 s, six bulk connections mostly on TCP, and five other failures, such as migrations that an agent did not answer. Three workers were killed as hung |
| With the fleet's cheaper census | 1 of 452, at 2.04 s | 5 | One migration failed |
| With [a false death mended](bugs/stray_event_is_taken_for_a_vms_death.md) | 3 of 449, by up to 5.0 s | None | One bulk connection was mostly on TCP |
| With the backlog repeated, as below | None of 434. The slowest took 1.92 s | None | The lab fell behind: one wait of 5.2 s, and five other failures. The three that the verdict showed were faults that found nothing free to hit |
| With [the new worker's changes](chance-in-the-short-chaos-run.md) too | 31 of 422, by up to 3.4 s. Thirty were of one host's crash | None | Three bulk connections were mostly on TCP |

The false death explains the failed migration, and two of the three resets that the verdict showed.

## News that waited behind a backlog

Two findings had resisted 280 simulated plays.

- A VM was restarted, opened a connection, and a second later migrated with a pause of 2.2 s. Its partner was reset 1.4 s after its last packet.
  With no silent host, that is the rule for something that answers at a *dead* VM's address. So the other host seems not to have heard of the restart in 5 s.
- Two VMs crashed while their agent was paused. Their partners on the other host got errors 3 to 5 s after it went on.

Both came a few seconds after a worker was killed. The whole log is then sent again, 12 records at a time, and news waits behind it. A dense host's has hundreds.
A part is left unacknowledged if it is lost, or if the peer corrects one of its records. It was meant to be repeated after 4, 8 and 16 ticks.
But every datagram from the peer put the count back to 2, so with a peer that spoke in each tick it never reached 4. Only the answer to a roster's comparison moved it on, once a second.
Two busy hosts do speak in each tick.

The logs do not record datagrams, so this is inferred for those two runs. `tests/fleet/backlog_test.cpp` shows the stall itself every time.

| Option | Verdict |
|---|---|
| Count the ticks apart from the peer's signs of life | Done. By itself it leaves 0.4 s for each lost part |
| Send new owners ahead of a backlog, as fresh deaths are | Not built. After a reboot all 110 VMs are new owners |
| Keep several parts on their way | Not built. The first loss wastes the rest, since the peer acknowledges only a prefix |
| With up to 16 other hosts, send each part three times and repeat it at each tick | Done. At 20% loss a part then fails one time in 21, not one in 3, and 220 addresses pass within a second. The lazy repeats exist for a host that takes hundreds of backlogs at once |

**In a larger fleet, heavy loss just after a restart can still hold a dense host's news up for seconds.**
The paused agent also logged the two deaths only 0.95 s after it went on, behind some 30 departures. That was not traced.

## The bulk connection

Its host had rebooted, and so had the budget of 8 MiB. All of that was granted in each of the five samples of its first 5 s, so TCP was right.
The later samples are missing, probably because the run gave a `status` only 0.1 s. With no sample the judge excuses nothing. It now waits a second, and asks all hosts at once.

That was not enough in the fifth run. Its three connections were on such a host too, into which about 20 VMs a second were moving. No `status` came within a second for 7 s, and the next showed 99% of the budget granted.
So a spent budget is likely, but the record cannot rule out an agent too busy to pair. We left the judge as it is.

## A restart during a host's crash

In the fifth run the partners' worker was killed 0.35 s after the other host had crashed. Its successor gave the verdict 1.4 s later, and was ready only after 2.2 s. The errors came 0.8 s after that.
The manual allows 2 s from a restart's end, but the judge wants the restart to fit. On six shared cores a dense host's does not. We suppose that the last 0.8 s went on the VMs' first censuses, and did not profile it.
The one other late error was not read.

## When the lab falls behind

The run makes ten migrations a second, and each changes links under the kernel's one lock for the whole machine. In the fourth run many other labs shared that lock.
Moves then paused their VMs for up to 13 s, of which agents took about 0.1 s at most in our sample. A crash broke off one such move, which therefore gave no report, and the judge took its frozen VM for hung.
A broken move of over 5 s now counts as a pause.
