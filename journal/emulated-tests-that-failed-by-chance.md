# Emulated tests that failed by chance

The tests in QEMU, and those of containers and packages, are too costly to have had many runs in [the earlier hunt](tests-that-failed-by-chance.md).
So we read them, and repeated their inner cases within one boot. Most have still had only a few runs.

## A migration cost a socket its rings for good

`backstop.programs` failed in CI: after two of Redis's snapshots and two migrations, no byte used a ring.

**Wrong guesses:** an idle child that met a departure, a back-off, or a stale note that the peer was far. Without the hook, 366 runs all returned to rings, with the child slowed by up to 0.3 s.

With the hook, 2 of 16 runs stayed on TCP, with the counter still rising and the reason `system_calls`. The lab's hypervisor starts a thread in each program that still maps a channel,
and that thread takes an empty table by `close_range(CLOSE_RANGE_UNSHARE)`. The kernel copies the first 64 descriptors, and then closes the copies.
[The hook](backstop.md#hooks-for-dup-and-close) took those for the program's own unseen closes, and such a socket never gets rings again.
A busy program has mostly left its channel before its VM freezes, which would explain why this was rare. A sleeping one had it every time. Only the lab's own migrations make that call.

| Option | Verdict |
|---|---|
| Ignore every `close_range` with that flag | In a program with one thread it closes the true descriptors |
| Have the thread close only two descriptors that are no sockets | It must first list them, while other threads may still finish a call |
| A fourth argument that marks the hypervisor's call, as the agent's `pidfd_getfd` has | Chosen |

Then 41 of 41 runs returned to rings. A new case migrates a sleeping program, and fails without the change.

## Faults in the tests

| Test | Failed | Cause | Change |
|---|---|---|---|
| `restored_servers_command_skips_unread_bytes` | 1 of 8, and 0 of 88 runs of its set-up alone | It hung in its first echoes, which need five connections to be accepted in order. Under emulation, 1 of 3,568 such sets was not. That one was under Nearwire, as 1,943 were. The cause is inferred, since the hang never came again | The server sorts them by a first byte |
| `first_use` | Always | The manual's table of reasons had moved, and lost its backquotes | It looks for the table's cell |
| `containers.podman`, `containers.containerd` | By reading | An `exec` command had to be paired within 100 blocks, or about 60 ms. It took 4 to 12 in 12 runs, but a first pairing on a busy machine can take that long | The same share, of ten times as many blocks |
| `containers.moves.younger_machine`, `first_use`, `backstop.programs` | By reading | A command could come before its agent, a client before its server, or a migration before the connection | Each waits |
| `containers.moves.*` | Three times earlier, with about a sixth of a core | Guards against hangs of 30 s and 120 s | 300 s |

## Suspects that we left

- `before_deletion` counts the agent's calls in one trace, and stops another at that count. The calls were the same in 24 of 24 traces, and the cases that use them passed 36 of 36.
- Five tests emulate cores side by side, which has [crashed the kernel](a-stricter-soak.md#the-emulated-kernel-locked-up). It survived 640 changes of a static key in the scheduler, under load. Two of those tests together make about ten such changes.
- Several scripts warm a connection by 60 or 300 exchanges. Under emulation a new lab's first pairing took 9 to 16, in four labs.

## What passed

| What | Runs of each |
|---|---|
| 31 cases of `backstop.lsm`, and PyPy's | 10 in one boot |
| Seven other emulated scripts. MPTCP's errors took 0.14 to 0.79 s | 8 in one boot |
| Eleven moves by CRIU 4.2.1, outside QEMU. That kernel cannot make pre-dumps | 3 |
| `containers.moves.*` | 1 to 3 |
| `vms.*`, `kernel.debian.cases` | 2 to 4 |
| The other emulated tests and scripts, except `upgrade_spoils_checkpoints` | 2 |
| The other `containers.*` but `chart_script`, `systemd`, `packaging`, `first_use` | 4 to 9 |
| `upgrade_installed`, on `199d09e3` | 2 |

## Real VMs, checked again

These ran on the product's code of `f8ea6c23`.

| Check | Result |
|---|---|
| Two guests chase each other through 50 migrations | No wrong byte in 309 MB, and rings came back at each meeting. 18 moves were under load and 32 had a stopped reader. Eight were a save and a restore, and nine more were called off |
| The differential cases over a device's memory | 910 of 912 on rings, 778 of 778 sealed, 778 of 778 spilled, and 612 of 612 migrating. The static front end was not run |
| The demo of two VMs | All 1,772 replies were right, through two migrations |

The two failures were one case's set-up, on IPv4 and IPv6. Its tracer waited for a shared futex, and those rings use private ones. It now knows both, and the 22 cases with stopped threads passed there.
