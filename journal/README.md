# Journal

One file for each key decision: the problem, the options with their numbers, and what failed. Figures here are from
the day of the decision. Current ones are in [docs/performance.md](../docs/performance.md).

**The baseline** is commit `bfc806d5862ff4bab98e872423d7320cdf841bfd`, tagged `baseline`: the first that carried real
programs through live migrations. Later versions are timed against it.

## Since release 0.4.0

These entries replace what the older ones below say on the same subjects.

| Area | Entries |
|---|---|
| No wrong byte | [The backstop](backstop.md), [socket maps](socket-maps.md), [added and dropped bytes](added-and-dropped-bytes.md), [unannounced bytes](unannounced-bytes.md), [surviving a restore](surviving-a-restore.md), [showing a reader's progress](showing-progress.md), [containerd and CRI-O](containerd-and-cri-o.md), [what the fixes cost](cost-of-the-lost-byte-fixes.md) and [where](looking-for-the-cost-at-peak.md) |
| Tenants and containers | [Declared tenants](declared-tenants.md), [tests that saw the machine's tenants](tests-that-saw-the-machines-tenants.md), [the runtimes outlast a removal](runtimes-outlast-a-removal.md) |
| The agent | [A broker and a local part](broker-and-local.md), [one store](one-store.md), [one pool for stalling calls](one-pool-for-stalling-calls.md), [a restart that keeps rings](restart-signal.md), [room to grow](room-to-grow.md), [true reasons](true-reasons.md), [the agent and the tail](the-agent-and-the-tail.md), [rings obey the network](rings-obey-the-network.md) |
| Dense hosts | [A wait costs what is ready](a-wait-costs-what-is-ready.md), [too quiet for rings](too-quiet-for-rings.md), [a budget that follows the host](a-budget-that-follows-the-host.md), [pairing in rounds](pairing-in-rounds.md), [trying them](trying-the-dense-host.md), [cold turns](cold-turns.md), [one home for a crowd](a-shared-hearth.md), [pairing there](pairing-on-a-dense-host.md), [its soak](soaking-a-dense-host.md), [rings from birth](birth.md), [their independent test](testing-the-claims.md), [short connections](short-connections.md) |
| Dense hosts | [A wait costs what is ready](a-wait-costs-what-is-ready.md), [too quiet for rings](too-quiet-for-rings.md), [a budget that follows the host](a-budget-that-follows-the-host.md), [pairing in rounds](pairing-in-rounds.md), [trying them](trying-the-dense-host.md), [cold turns](cold-turns.md), [one home for a crowd](a-shared-hearth.md), [pairing there](pairing-on-a-dense-host.md), [its soak](soaking-a-dense-host.md), [rings from birth](birth.md), [short connections](short-connections.md) |
| Dense hosts | [A wait costs what is ready](a-wait-costs-what-is-ready.md), [too quiet for rings](too-quiet-for-rings.md), [a budget that follows the host](a-budget-that-follows-the-host.md), [pairing in rounds](pairing-in-rounds.md), [trying them](trying-the-dense-host.md), [cold turns](cold-turns.md), [one home for a crowd](a-shared-hearth.md), [pairing there](pairing-on-a-dense-host.md), [its soak](soaking-a-dense-host.md), [rings from birth](birth.md), [desks and families](desks.md) |
| Changing hands | [The recall](recall.md), [its model](recall-model.md), [the agent's part](the-agents-recall.md), [its tests](recall-tests.md), [its tests of holders](recall-tests-of-hands.md), [its tests of sockets](recall-tests-of-sockets.md), [an independent check](an-independent-check-of-the-recall.md), [Counting references](counting-references.md), [rings beside an idle child](beside-an-idle-child.md), [their resets](resets-beside-an-idle-child.md), [the pages of a fork](pages-of-a-fork.md) |
| Migration | [Moving by CRIU](moving-by-criu.md), [resets through a dump](resets-through-a-dump.md), [rousing a sleeper unnoticed](rousing-unnoticed.md), [VMs with kernels of their own](real-vms.md), [chaos by CRIU](chaos-by-criu.md), [libvirt's domains](libvirt.md) |
| The fleet | [Whose connections to check](whose-connections-to-check.md), [the directory](the-directory.md), [membership](membership.md), [pauses and partial cuts](pauses-and-partial-cuts.md), [overhearing handshakes](overhearing-handshakes.md), [real agents and real links](the-fleet-at-scale.md), [overload](overload-of-the-fleet.md), [patience](patience.md), [the witness](the-witness.md), [keepers](keepers.md), [its test by a stranger](testing-the-keepers.md) |
| Speed | [Cheap when cold](cheap-when-cold.md), [What the recall costs](cost-of-the-recall.md), [large files](large-files.md), [forks and many threads](costs-of-forks-and-threads.md), [Measuring what users run](measuring-what-users-run.md), [a short wait for the reader](waiting-for-the-reader.md), [homes for threaded processes](homes-for-threaded-processes.md), [threads that poll beside a pipe](pollers-beside-a-pipe.md), [the cost of a blocking thread](cost-of-a-blocking-thread.md), [Go on one thread](go-on-one-thread.md), [Go that fans out](go-that-fans-out.md), [the figures after these](figures-after-homes-and-solos.md), [one look for all Go programs](one-look-for-the-host.md), [threads born at home](threads-born-at-home.md), [the figures after those](figures-after-vigils.md), [streams on one core](streams-on-one-core.md), [what short connections still cost](what-short-connections-still-cost.md), [the figures before 0.5.0](figures-before-0.5.0.md), [trials of placement](placement-trials.md), [one rule for placement](one-rule-for-placement.md), [each goal's profile and bound](goals-and-bounds.md), [a cold start and sockmap by default](honest-defaults.md) |
| Placement | [One rule](one-rule-for-placement.md), [the square-root rule](the-square-root-rule.md), [a watchdog for Go](a-watchdog-for-go.md) |
| The operator's tools | [Capture by a tap in the guest](capture.md), [a measured trial](trial.md) |
| The fleet's view | [Who talks to whom](sampling-traffic.md), [the forecast](forecast.md), [which moves pay](advice.md), [patches that do no harm](kubernetes-patches.md), [labels on namespaces](namespace-labels.md) |
| Checking | [Tests that can fail](tests-that-can-fail.md), [CI's time](ci-time.md), [tests that failed by chance](tests-that-failed-by-chance.md), [one rig](one-rig.md), [the tests that changed](changed-tests-0.5.0.md) and [those for the claims](tests-changed-for-the-claims.md), and attempts to break [the maps and the backstop](breaking-maps-and-backstop.md), [the other fixes](breaking-the-fixes-for-readers-and-restores.md) and [the new agent](breaking-the-new-agent.md) |
| Results like the kernel's | [Ends of file on the ready list](ends-on-the-ready-list.md), [a blocking `accept` at the limit](accept-at-the-limit.md) |
| Chance in tests | [The guest's](late-pairing-in-tests.md), [the agent's](agent-tests-that-failed-by-chance.md), [the emulated](emulated-tests-that-failed-by-chance.md), [the heavy](heavy-tests-margins.md), [the short chaos run](chance-in-the-short-chaos-run.md) |
| Landing it | [The tests that refused it](tests-that-refused-0.5.0.md), [what it promises beyond 0.4.0](promises-beyond-0.4.0.md), [a record of clients' calls](record-before-the-fixes.md), [a second](changed-tests-0.5.0-second-check.md), [a third](changed-tests-0.5.0-third-check.md) and [a fourth check of changed tests](changed-tests-0.5.0-fourth-check.md), [the last check](changed-tests-0.5.0-fifth-check.md), [runs for four races](runs-for-four-fixed-races.md), [the last record](record-after-the-fixes.md), [a socket that `ss --kill` missed](second-errors-missed-socket.md), [what the bug fixes cost](cost-of-the-bug-fixes.md) |
| The release | [The figures of 0.5.0](figures-of-0.5.0.md), [its promises](promises-of-0.5.0.md) |
| Earlier results | [The figures of 0.3.0 and 0.4.0](figures-of-earlier-releases.md), [the soaks of 0.4.0](soaks-of-0.4.0.md) |

## Release 0.4.0

This release only fixes faults. [bugs/](bugs) has one entry for each, named after its script. These entries have the changes of design,
and replace what the older ones below say on the same subjects.

| Area | Entries |
|---|---|
| Getting in | [Safe sites](safe-sites.md), [generated code](generated-code.md), [spare stacks](spare-stacks.md), [standing aside](standing-aside.md), [containers' entry points](entry-points.md), [unseen calls](unseen-calls.md), [safe patches or a net](safe-patches-or-a-net.md) |
| Sockets | [No hold](no-hold.md), [splice goes to TCP](splice-goes-to-tcp.md), [upkeep](upkeep.md), [closing under a call](closing-under-a-call.md), [how connections end](how-connections-end.md), [changing hands](changing-hands.md), [the last byte](the-last-byte.md), [finding a set's heirs](finding-a-sets-heirs.md), [an audit of sleeps](audit-of-sleeps.md), [old suspicions about holders](old-suspicions-about-holders.md), [a last look at open resets](last-look-at-open-resets.md) |
| The agent | [Proving a pair](proving-a-pair.md), [asking before a reset](asking-before-a-reset.md), [asking the peer's agent](asking-the-peers-agent.md), [lookalikes](lookalikes.md), [what a dead VM leaves](what-a-dead-vm-leaves.md), [the lock on links](the-lock-on-links.md), [a VM's life](a-vms-life.md), [containers' rows](containers-rows.md), [reloads](reloads.md), [suspicions about the agent](suspicions-about-the-agent.md) |
| Checking | [A test for every bug](tests-for-every-bug.md), [the tests that changed](changed-tests-0.4.0.md) with their [second](changed-tests-0.4.0-second-check.md), [third](changed-tests-0.4.0-third-check.md), [fourth](changed-tests-0.4.0-fourth-check.md) and [fifth](changed-tests-0.4.0-fifth-check.md) checks, [the last record](the-last-record.md), [a stricter soak](a-stricter-soak.md), [the second soak](the-second-soak.md), [rare failures of the short run](rare-failures-of-the-short-run.md), [stalls after a queue](stalls-after-a-queue.md), [outside suites](outside-suites-0.4.0.md), [settling the promises](settling-the-promises.md), [what the fixes cost](cost-of-0.4.0.md) |

## Earlier releases

The middle column has the decisions of release 0.3.0. An earlier entry says at its top if a later one has replaced it.

| Area | Release 0.3.0 | Earlier |
|---|---|---|
| Getting in | [One front end](one-front-end.md), [the cost of a start](start-up-cost.md), [starting first](starting-first.md), [inherited filters](inherited-filters.md), [real-time signals](real-time-signals.md), [containers](containers.md), [private descriptors](private-descriptors.md) | [Where to intercept](where-to-intercept.md), [the raw front end](raw-front-end.md), [signals](signals.md) |
| Sockets | [The state machine](socket-state-machine.md), [flow control](flow-control.md), [holding for a slow reader](holding-for-a-slow-reader.md), [options](socket-options.md), [when rings pay](when-rings-pay.md) | [The switch protocol](switch-protocol.md), [discovery](discovery.md), [firewalls](firewalls.md), [after a migration](reunion.md), [moving up, spilling and copying](moving-up-and-spilling.md), [streams](streams.md), [splice](splice.md), [short connections](short-connections.md) |
| Changing hands | [Rings that outlive a child](rings-outlive-a-child.md), [parcels](parcels.md), [needless resets](needless-resets.md), [a server that forks](forking-server.md), [a hand-back's surroundings](hand-back-surroundings.md) | [Hand-back](hand-back.md), [its take-over](hand-back-take-over.md), [after a fork](after-a-fork.md) |
| Waiting | [One rule](one-rule-for-waiting.md), [busy loops](busy-loops-in-step.md), [seats](seats.md), [one waking protocol](one-waking-protocol.md), [who reports a socket](watches-and-the-kernels-set.md), [thousands of sleepers](sleeping-without-descriptors.md) | [Waiting](waiting.md), [readiness](readiness.md), [epoll_ctl](epoll-ctl.md), [echoes](echoes.md), [shared epoll sets](shared-epoll-sets.md) |
| Speed | [Cheap when cold](cheap-when-cold.md), [Home cores](home-cores.md), [sizing the hearth](sizing-the-hearth.md), [the short path](short-path.md), [threaded runtimes](threaded-runtimes.md), [Go's naps](go-below-its-peak.md), [the cost of an offer](the-cost-of-an-offer.md), [the last few percent](the-last-few-percent.md) | [Cache misses](cache-misses.md), [traffic on TCP](traffic-on-tcp.md), [Go's scheduler](go-scheduler.md), [Go's wake-ups](go-wake-ups.md) |
| Memory | [Who pays for a ring](memory-limits.md), [the sizes of pools and rings](pool-and-ring-sizes.md) | [Pooled chunks](memory.md), [a ring for each connection](memory-per-connection.md), [the budget](memory-budget.md) |
| Failure | [Rings that outlive the agent](agent-restarts.md), [what may block it](blocking-calls.md), [a sleeper without a bell](a-sleeper-without-a-bell.md), [evidence for a reset](evidence-for-a-reset.md), [overhearing](overhearing.md), [going round a stalled call](round-a-stalled-call.md) | [The agent's death](agent-recovery.md), [the agent under load](agent-under-load.md), [crash detection](crash-detection.md), [lost bytes](lost-bytes.md) |
| Measuring | [The figures of 0.3.0](figures-of-0.3.0.md), [as hosts run](measuring-as-hosts-run.md), [counting TCP](counting-tcp.md) | [Parting memory](parting-memory.md), [scale](scale.md), [the workload](workload.md) |
| Checking | [The soaks](checking-0.3.0.md), [the manual](the-manual.md) | [Comparing with the kernel](differential-testing.md), [real programs](real-programs.md), [the protocol](checking-the-protocol.md), [the chaos checker](chaos-checker.md), [packages and upgrades](packaging.md), [tests that failed now and then](ci-flakes.md) |

The code of the designs that lost is in [alternatives/](alternatives).
