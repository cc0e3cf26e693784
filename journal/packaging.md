# The package, upgrades and sanitizers

## The problem

The first release's unit had only been read by `systemd-analyze verify`, its zsh completion had never run, its sanitizer runs were
made once by hand, and nothing had been upgraded from one real version to another.

## A live systemd

| Option | What became of it |
|---|---|
| `systemd-nspawn` on an overlay of the machine's own root | nspawn 252 refuses `--volatile=overlay` for `/` |
| `systemd-nspawn` on a folder made by `debootstrap` | Chosen. Making it took 80 s on a busy machine and the test 18 s. It also shows that the package's dependencies are enough |

The unit needed no change: systemd restarted a killed supervisor, and a frozen one at the watchdog's timeout, while a checked
connection went on and returned to rings. `make demo` also ran from a fresh clone on such a minimal system.

## What a new operator's walk found

| Finding | What was done |
|---|---|
| lintian: no copyright file, no changelog | Added. The source has no licence, and the file says so |
| lintian: a BPF object, and two files that depend on no library | Overridden, as they are meant so |
| `nearwire statsu` said only that a subcommand is required | It names the word |
| `agent tcp --vm` with a misspelt name passed silently, leaving that VM on rings | It warns. It cannot fail, as a switch may come before its VM |
| All 13 of the fleet's metrics had one help text | Each has its own |
| The package recommends `redis-server`, so a default installation starts one | Left, as the demo needs it. The docs say how to leave it out |

Of 29 mechanical variants of a configuration file (line ends, byte order marks, spacing and the like), none was misread. Three that
are not TOML were refused with their line.

## Upgrading from the first release

A state folder names a boot, namespaces and processes, so a stored one cannot be given to an agent as it is. The test changes
those fields alone. The fleet's binary files carry the boot in their records too, so they are read by the store without an agent.

A real upgrade needs two builds, which CI has no time for. It was run by hand: a lab of 3 hosts of 4 VMs from 063feb7, under
`nearwire lab chaos --existing-lab --seconds 40` with the old library. At 10 s the command was replaced on disk and one agent reloaded,
and at 20 s the others, with the library replaced for programs started from then on.

| Other faults during the upgrade | Connections | Bytes, all exact | Needless resets | Worst crash to error |
|---|---|---|---|---|
| 40 migrations | 195, all completed; no Larkspur request failed | 2.6 GB | 0 | no crash |
| 159 migrations, 20 VM crashes, a host crash, 2 partitions | 393 | 3.5 GB | 0 | 1.45 s |
| The same, to commit 520316f | 385 | 4.1 GB | 0 | 1.46 s |
| The same, to commit 7a62ec7, where the old supervisor starts the worker through the new launcher | 391 | 3.9 GB | 0 | 1.22 s |

The shared layout had gone to version 2, so programs with the old library left rings for good at their agent's reload. The checker
reported that, and the reloads as restarts, and nothing else.

## Sanitizers

Only the command and the agent's and the fleet's tests are built again, and every other part is linked in from the ordinary build.
Reports go to files, since the supervisor would replace an agent that a sanitizer ends and the test could pass all the same.
`-Og` compiled one file of the agent in 13 s under ASan and UBSan, `-O0` in 15 s and `-O1` in 22 s.

TSan reported races on descriptors in the lab's start of a daemon, and a few such children hung. They are made by `clone3`, which
TSan does not see, so they ran its code with copies of other threads' locks. Avoiding `dup2` and `_exit` ended the reports, but a
child still hung. The child now runs no instrumented code at all.

TSan also reported the agent's `std::atomic<std::shared_ptr>` of processes seen. In GCC 12 its `load` unlocks with relaxed order, so
it is behind a mutex now. ASan and UBSan reported nothing.

## Two cores

The whole suite, then of 49 tests, took 26 minutes under `taskset` on two cores that other work shared. All passed but `fuzz`, whose
target did not compile at that commit on any number of cores. It and the tests added here passed on the two cores afterwards.

## Reference: services under systemd

These are the present rules in full. The manual has the common cases.

These apply to a service that has [the drop-in](../docs/install.md#a-systemd-service).

- Order the service after `network.target`, so that the machine has its addresses when it is registered. The drop-in orders it after the agent, and so after `local-fs.target`.
- A service stays on TCP if its sandbox hides `/usr/lib/nearwire` or forbids executing from it. The system's log says so.
- To put `host` in another tenant, run `nearwire vm add host --netns /proc/1/ns/net --tenant NAME`. No service's start undoes that, or the addresses that you give. After `nearwire vm remove host`, only `vm add` or a reboot brings it back.
- If another VM is called `host`, the machine gets a number after that name.
