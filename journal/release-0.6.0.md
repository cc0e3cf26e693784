# A newcomer's walk through 0.6.0, and the proof of its upgrade

## The problem

`trial`, `capture`, `tenant` and the tickets are new in this release, and only their authors had used them. The version was also still 0.5.0, so the tests of the package's upgrade had compared that number with itself.
A model that wrote none of the product followed the manual on a fresh Debian 12 under systemd-nspawn: the package, two Redis containers, a trial, a new DROP rule, a capture, tenants and the removal.
That system had cgroup2 at `/sys/fs/cgroup/unified`, beside the old hierarchies, and no backstop. Its cores were overloaded by other work.

## What the walk found

| Step | What happened | Cure |
|---|---|---|
| `doctor` | It advised `tickets attach`, which then said only that `/sys/fs/cgroup` is no cgroup2 | `doctor` says where cgroup2 is, and to set `cgroup` (5cd90788) |
| `assess` | On a host that was already on rings it found no traffic that "would use rings" | The manual says to run it first |
| `trial` | Right for Redis. For Go, see below | 8dea425e |
| A DROP rule in the VM | The connections left their rings, with the reason `blocked`, 0.98 to 1.07 s after `iptables` was started. They were back within 5 s of its removal. The manual's section did not say what `ss` shows | It does now |
| `capture` | **It printed a line of libwiretap's debug log for each packet,** 100,000 in a capture of 0.3 s, which dropped two thirds of its bytes. The tests searched its output for one line, and ignored the rest | The log is set up, and the writer reads through a buffer (b396c0a5) |
| `tenant set` | It stored `id/` with the 12 digits that `podman ps` shows, `container//db` as `docker inspect` spells it, and a name with a space after it. None matches a VM, so **the container stayed in its default tenant** | They are refused (d2579e1b) |
| `tenant unset` | It was silent about a misspelt subject. A running container kept its tenant through a reload, against the manual | It warns. The manual says that the container must restart |
| `apt remove` | **The programs for tickets stayed attached** to the folder of the setting `cgroup`, since the script detached only the default one | `tickets detach` covers both (5cd90788) |
| Going back to 0.5.0 | By our reading that leaves them attached too, and 0.5.0 cannot detach them | A step in the changelog |
| The copyright file | It has the GPL of `nearwire-pcapng`. But it named a BPF file that is gone, and left out `tickets.bpf.c` and pugixml | Corrected |

For 300,000 packets of 76 bytes, the capture's writer took 2.12 to 2.18 s of CPU time with its log sent to `/dev/null`, and now takes 0.13 to 0.15 s. The files are identical. The two changes were not timed apart.
A later capture of 2 s of the same Redis dropped nothing.

About 30 other bad arguments to the three commands each got an error that names the cause. `tenant` first waits 10 s for an agent that is absent, as `vm add` does.
Of 29 ways to save `agent.toml`, 21 read the same, 3 changed a value on purpose, and 5 were refused with their line. Of 18 ways to save `tenants.json`, 9 are invalid, and the agent refuses to start with those.
One spells a name in another Unicode form, which is then another name. None of 47 ways to save the file for `advise --workloads` was misread.

**Not done.** `tickets attach` could find cgroup2 by itself. That would attach programs to the whole of any machine that has the old hierarchies, which was too much for a release's last day.
`tenant set vm/db` is still accepted when `db` is a container, and does nothing for it.

## Does a trial misjudge Go?

The suspicion was that the tap forces Go onto the slow path, and so spoils its CPU time. **That was wrong:** CPU time is read while the tap is off.
These are single rounds of `bench go-mesh --quota 0 --load 40` on eight cores, with a trial of eight turns of 9 s in the same mesh. Other work disturbed the second.

| | The benchmark's change in CPU time | The trial's | Its p99 on TCP of the 11 services that call nobody | That of their 7 callers |
|---|---|---|---|---|
| Before | -28% | -31% ±16 | **15 to 44 ms** | 4.5 to 6.6 ms |
| After | -33% | -40% ±31 | 2.2 to 5.4 ms | 5.0 to 7.8 ms |

But a service cannot be slower than its caller, and whole requests had a p99 of 4.5 ms. A write is recorded once it has returned, and in Go another thread has often read the reply by then.
The trial took the records in that order, so it paired the request with the *next* reply, and counted the pause between them. Any client that reads and writes on two threads would do the same.
A write already bears the time at which it began, so each connection's records are now sorted by time. The medians did not change.

A capture keeps each process's own order, so by our reading it can show such a reply just before its request. Its streams are whole.

## The proof

These ran on 5cd90788, against 0.5.0 (940fafa2) built at `-O1`.

| Check | Result |
|---|---|
| `make demo` in a fresh clone | 14.3 GB were verified. Rings carried 100% in each of the four steps in which the VMs share a host |
| Larkspur in a closed loop on three hosts, with 3,000 connections. Each host in turn is drained, reloaded and undrained, and a VM moves away and back after each. Three runs | About 54,000 requests each, and none was wrong, failed or went unanswered. Each new agent knew all 48 addresses from its files, while the other agents were stopped |
| `apt install` over 0.5.0, under Redis in containers, two checked streams and a ring with unread bytes | All 53 connections went on. Six VMs kept their states, incarnations, tenants and totals, also through a restart of the agent, and so did the switches and the budget |
| Those containers are restarted | They return to rings, and keep their tenants, also after `/run/nearwire` is lost |
| `checkpoint_after_upgrade_is_refused`, on Debian's kernel | A checkpoint of 0.5.0 is restored, and its count has no gap |
| The package, and `make install` from a `file://` clone that is then deleted, each on a fresh Debian | Redis in two containers and a checked echo had over 99.8% of their bytes on rings |

All of it passed once more on d19b6b41. Neither the chart's upgrade nor one under the backstop was tried.
