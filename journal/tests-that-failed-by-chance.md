# Tests that failed by chance

## The problem

Four of five whole runs had failed, each in one or two different tests of about 900. [The last time](ci-flakes.md) was before 0.3.0.

So the tests ran without pause for two hours, each in a cgroup that counted its CPU time, with the cheap ones more often. Lint, the models and the simulations were left out.
They had twelve shared cores at first and then five, beside builds, and many took three to six times as long as in CI. That made about 6,000 runs, but only six of the median test.
**So a test that fails one run in fifty has probably not been found.** Each test that failed was read, and the doubtful ones were then run by themselves, tens of times.

## Faults in the product

| Seen as | Cause | Before | After |
|---|---|---|---|
| `kernel.debian.cases`: `lab migrate` failed with "system call 9: Bad file descriptor" | Linux looks at a `SOCK_SEQPACKET`'s queue, and only then for its end. A peer that sends and closes in between has its end read ahead of its message. The hypervisor closes just after its last memfd, so the helper mapped a descriptor that had not come. It now uses a stream | Once, in CI | Not seen |
| The same race, by reading | The agent could miss a guest's last request, a guest the agent's last message, and a benchmark its child's result. They now look once more after an end | `agent_passing` failed 10 of 10, within 600 rounds | 0 of 10 |
| `agent_restarts`: the guest never left its channel after a stop | Only a socket on rings looked whether the agent had been gone too long. If its peer left first, it was on TCP, and kept the channel mapped. A process now also looks before it handles notices, and both ends have one deadline | 9 of 160 | 0 of 70 |

The first cause is inferred: the failure itself was not reproduced. A small program saw the early end in 118 of 166,812 rounds of nonblocking reads, and the message was there after each.
It saw none in 219,995 rounds of blocking reads, which is what the helper makes. Their window is a few instructions, but an emulated core can stop between any two.

## Faults in the tests and their support

| Test | Failed | Cause | Could CI's load do it? | Change |
|---|---|---|---|---|
| `write_after_killed_peers_fin_reads_reset` | Nearly | This open bug showed in 3 of 16 runs, and had 8 tries. That fails about one run in five | Yes | It has 80. Other races have 30, and any open bug 10. A fixed bug and a control still have one |
| `error_queue_cuts_waitall_short` | 4 of 82 | With an unread error queue, all 300 requests of the set-up went by TCP, probably because the reader was asleep first each time. The set-up wanted one by ring | Yes | It checks that the bytes under test are in a ring. 0 of 100 |
| `fleet_held_locks`, and so any of about 60 emulated tests | Once | The kernel's "Power Off" cut into the console's line with the exit status | Yes | The status has a serial port of its own |
| Any emulated test | Once | The kernel panicked at its check of the timer | Hardly | `no_timer_check` |
| Five emulated tests | Once each | Time-outs, with a seventh to a quarter of a core. Linux shares cores among sessions. Every lab program has its own, and all emulators shared ctest's | Perhaps | QEMU has a session of its own |
| `chaos`, a leak of one descriptor | Once | That run's first census was 251. In 54 others of that build it was 252, as was this run's last. So the first was too early. We did not find out which descriptor comes late | Yes | The first census waits until the count rests |
| `chaos`, no "No space left" | Once | An agent reports a full state folder only as it starts, so two faults had to meet | Yes | Every full disk includes an agent's death. It showed in 62 of 62 |
| `agent_worker` | 2 of 2 | A freeze from outside had to hit a turn. On a shared core the worker is nearly always asleep when the test runs | Yes | A tracer stops it inside a turn |
| `killed_worker_frees_successors_blocks` | 1 of 3 | `Path.glob` raises if the process ends under it | Yes | Caught. So is the like in `agent_keeps_descriptors_of_ended_programs` |
| `make_install_crashes_starting_programs` | Once | Its 115 s included six waits for a lock that `cpack` holds | Yes | It takes the lock first. Two rigs' guard against hangs is 500 s |
| `cni_second_network_is_never_registered` | 1 of 2 | The reader drained the queue and got the FIN before podman removed the link | Yes | The readers are stopped meanwhile |
| `mailbox_hole_stalls_agent` | 1 of 2 | The open bug showed so well that the command gave up | Hardly | That counts as showing. It and `new_worker_waits_for_one_vm` also time only the agents' part of a migration |
| `programs.hand_back` | 1 of 2 | It caught 12 of its 20 hand-backs in 120 s | Hardly | It may look for 400 s |
| `fleet_crashes`, stale files | 7 of 120 | Its cut of 0.5 s plus three commands lasted 1.68 s or more in every failure, which rightly resets | Hardly | A cut of over 1.1 s is not judged, and is made again in a new lab |
| `fleet_large` | 1 of 4 | 82,688 datagrams, for a bar of 79,920. Probably its stand-ins acknowledged late | Perhaps | Cores of its own |
| `quick_return_is_taken_for_crash`, `connect_during_a_restart_is_reset`, `restarts_and_a_move_add_up` | 1 or 2 of 2 to 5 | The script's own steps missed their moment | Hardly, on their own cores | Status 12, and up to five starts. The first still missed five in a row under our load |
| `raw.go_library` | 1 of 2 | Two of Go's tests write without end. They had 15% to 100% on rings, and 7 to 54 MB. The rest had 67% to 85% | Hardly, as it runs alone | They are counted apart, and need only 1 MB on rings. The rest need 60%, not 50% |
| `uwsgi_reload_truncates_downloads` | By reading | A reload cuts a new connection's response on plain TCP too | Yes | Reloads come once the buffers have grown. The new script was not tried on 0.3.0, which has the bug |
| `raw.unharmed`, `placement.homes` | Once each | They need their own cores, and had none | No | None here |

The loop also met four faults of changes that were under an hour old. Three failed every time.

## What else was weighed

| Option | Verdict |
|---|---|
| Run a failed test again | No. Two of the causes above were in the product |
| Stall single threads with the freezer or a CPU quota | Not built. The freezer interrupts system calls, and moving a thread between cgroups stalls every fork on the machine |
| A session for every test, as QEMU now has | Not built. It changes every test's share of a core, and we had no 32 cores to try it on |

A failed run now ends with each failure's telling lines, since a long log's middle may be cut.

## Scripts that stop an agent with SIGTERM

That signal no longer seals rings. We read the descriptions of the 34 scripts that stop an agent through a rig. All but one need only its absence.
The control of `downgrade_leaves_rings_unsealed`, which the suite does not run, failed: after SIGTERM, and then 0.4.0's installation and start, rings run on that 0.4.0 cannot seal, and `vm depart` is refused.
The control now uses SIGINT, and the product is unchanged.

## What remains

After these changes 2,455 runs passed in a row, mostly of bug scripts and new tests. The long tests and the sanitizers were hardly among them.

Then `exit_in_other_long_cuts_loses_tail` failed in a whole run, and in 6 of 45 runs with 15 at a time on seven cores.

| Seen | Runs |
|---|---|
| The reader for which only the FIN was left got all its bytes, and then `ECONNRESET` | The whole run, and 3 of 45 |
| The unplugged server's reader got its error after 2.04 to 3.01 s | 3 of 45 |

The first was the product's, and `a5e49123` has it as often: 3 runs of 40 each. The dead VM's host first said that the VM had no bytes left, which gives a FIN 0.1 s, and only then pinged it.
Making the pinger could take 0.3 s and more, probably behind the kernel's lock on links. Pinging first changed nothing by itself: 9 of 112 failed. Times from inside the agent showed the reset following the good ping.
A partner learned of the ping only by asking, and the word that no bytes are left made it judge at once. That word now carries the ping's result, and none of 156 runs failed, with 20 to 28 at a time.

The second is not traced. It did not show in those runs, which had more cores.
