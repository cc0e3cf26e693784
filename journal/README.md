# Journal

Each file has one decision: the problem, the options with their numbers, and what failed. Its figures are from that day, and [the manual](../docs/performance.md) has the current ones.
A section whose heading starts with "Reference" has the present rules for rare cases.

## The ten key decisions

1. [The switch protocol](switch-protocol.md). A connection stays a TCP connection, and can change paths at any byte.
2. [One front end, at the `syscall` instruction](one-front-end.md). Calls are caught at the `syscall` instruction, and not at libc's functions.
3. [Memory: chunks pooled between two processes](memory.md). The rings between two processes draw on one pool of chunks.
4. [The recall](recall.md). Unread bytes belong to their writer, who sends them again over TCP.
5. [Rings from a connection's birth](birth.md). The kernel proves a pair at its handshake, and the two ends take their rings without the agent.
6. [One channel for the workers of two services](desks.md). A service's workers share a channel if they can read each other's memory anyway.
7. [One rule for placement](one-rule-for-placement.md). Threads gather on as few cores as keep their mean wait under 30 µs, and [give way within a burst](homes-that-give-way.md).
8. [A broker and a local part](broker-and-local.md). One thread of the agent decides, and anything that may stall runs elsewhere.
9. [Membership for 1,000 hosts](membership.md). Eight hosts watch each host, so the idle cost does not grow with the fleet.
10. [Moving containers by CRIU](moving-by-criu.md). The container runtime announces a move, so that no extra command is needed.

**The baseline** is commit `bfc806d5862ff4bab98e872423d7320cdf841bfd`, tagged `baseline`: the first that carried real
programs through live migrations. Later versions are timed against it.

[bugs/](bugs) has an entry for each bug, named after its script. [alternatives/](alternatives) has the code of the designs that lost. The other entries follow by subject.

## Getting into programs

- [Patching only what is shown to be safe](safe-sites.md)
- [System calls in generated code](generated-code.md)
- [Safe patches, or a net behind them](safe-patches-or-a-net.md)
- [Calls that reach the kernel unseen](unseen-calls.md)
- [The backstop](backstop.md)
- [The raw front end](raw-front-end.md)
- [Signals inside the guest](signals.md)
- [Any number of real-time signals](real-time-signals.md)
- [A spare stack for every thread](spare-stacks.md)
- [Standing aside for a program's own filter](standing-aside.md)
- [A filter that kills for the trial](inherited-filters.md)
- [Starting before the program's own code](starting-first.md)
- [Where the guest keeps its own descriptors](private-descriptors.md)
- Not in the product: [Where to intercept](where-to-intercept.md)

## Pairing connections

- [Discovery: who is on this host, and which two sockets are one connection](discovery.md)
- [Sequence numbers prove a pair](proving-a-pair.md)
- [Short connections with claims](short-connections.md)
- [The kernel counts a socket's holders](counting-references.md)
- [Room to grow in the layout and the messages](room-to-grow.md)
- [Keeping the agent under 2% of a core](the-cost-of-an-offer.md)
- Not in the product: [Learning when rings pay](when-rings-pay.md)
- Not in the product: [Connections that are too quiet for rings](too-quiet-for-rings.md)
- Not in the product: [The agent's cost on a dense host](pairing-in-rounds.md)
- Not in the product: [Pairing on a dense host](pairing-on-a-dense-host.md)
- Not in the product: [Getting back on rings after a migration](reunion.md)

## Sockets and streams

- [One state machine for a socket](socket-state-machine.md)
- [Socket options, and what the kernel's socket still says](socket-options.md)
- [Keeping the kernel's socket up](upkeep.md)
- [What a FIN or a reset stands for](endings.md)
- [A reader keeps a recalled byte until its own kernel has it](keeping-recalled-bytes.md)
- [A close waits for nobody](closing.md)
- [What the rules for endings cost](cost-of-the-endings.md)
- [How connections end](how-connections-end.md)
- [A reader that dies on unread ring bytes](lost-bytes.md)
- [Another thread closes a descriptor under a call](closing-under-a-call.md)
- [A blocking accept at the descriptor limit](accept-at-the-limit.md)
- [How much a socket takes](flow-control.md)
- [A full ring always spills](no-hold.md)
- [A short wait for the reader, and roomier pools](waiting-for-the-reader.md)
- [Streams: what limits one, and what we tried](streams.md)
- [A spliced socket stays on TCP](splice-goes-to-tcp.md)
- [Large files by `sendfile`](large-files.md)
- Not in the product: [When to move up, when to spill, and how to copy](moving-up-and-spilling.md)
- Not in the product: [Holding a bulk stream for a slow reader](holding-for-a-slow-reader.md)
- Not in the product: [Showing a writer that its reader is reading](showing-progress.md)
- Not in the product: [splice: bulk is read from TCP](splice.md)

## Forks, `exec` and passed sockets

- [A new holder waits until nothing is owed](a-new-holder-waits.md)
- [Only the kernel's word proves a death or an heir](proof-of-a-death.md)
- [The agent's recall](the-agents-recall.md)
- [Models of the recall](recall-model.md)
- [Finding the heirs of an epoll set](finding-a-sets-heirs.md)
- [Needless resets after a clean end](needless-resets.md)
- [Old suspicions about holders and hand-backs](old-suspicions-about-holders.md)
- [A last look at the open faults of sockets that change hands](last-look-at-open-resets.md)
- Not in the product: [A socket leaves its slot before it gains a holder](changing-hands.md)
- Not in the product: [Hand-back: returning unread ring bytes to the kernel](hand-back.md)
- Not in the product: [A hand-back that outlives its agent](hand-back-take-over.md)
- Not in the product: [A hand-back in hostile surroundings](hand-back-surroundings.md)
- Not in the product: [Returning to rings after a fork](after-a-fork.md)
- Not in the product: [Rings that outlive a child](rings-outlive-a-child.md)
- Not in the product: [Unread bytes across exec and descriptor passing](parcels.md)
- Not in the product: [A writer that guards its own bytes](the-last-byte.md)
- Not in the product: [Rings beside a child that leaves its sockets alone](beside-an-idle-child.md)
- Not in the product: [Resets beside an idle child](resets-beside-an-idle-child.md)

## Waiting and epoll

- [One rule for waiting](one-rule-for-waiting.md)
- [One copy of the waking protocol](one-waking-protocol.md)
- [Epoll: who reports a socket](watches-and-the-kernels-set.md)
- [A wait costs what is ready](a-wait-costs-what-is-ready.md)
- [Two busy loops that fall into step](busy-loops-in-step.md)
- [Thousands of sleeping threads](sleeping-without-descriptors.md)
- [Threads that poll a socket beside a pipe](pollers-beside-a-pipe.md)
- [epoll_ctl without the kernel](epoll-ctl.md)
- [Ends of file on the ready list](ends-on-the-ready-list.md)
- [An audit of every way of sleeping](audit-of-sleeps.md)
- [A sleeper that no seal woke, and a channel that no sweep found](a-sleeper-without-a-bell.md)
- Not in the product: [How to wait](waiting.md)
- Not in the product: [Ring and kernel events in one loop](readiness.md)
- Not in the product: [Edges that the guest causes](echoes.md)
- Not in the product: [Epoll sets that two processes hold](shared-epoll-sets.md)

## Shared memory

- [Who pays for a ring, and how large a pool should be](memory-limits.md)
- [Sharing out the memory budget](memory-budget.md)
- [How large pools and rings should be](pool-and-ring-sizes.md)
- [A budget that follows the host](a-budget-that-follows-the-host.md)
- Not in the product: [Memory: a growing ring for each connection, which lost](memory-per-connection.md)

## Placement of threads

- [Home cores](home-cores.md)
- [A shared hearth for a crowd](a-shared-hearth.md)
- [Homes for threaded processes](homes-for-threaded-processes.md)
- [Threads that are born at home, and what homes cannot give](threads-born-at-home.md)
- [Trials of placement](placement-trials.md)
- [Where the slowest requests wait](the-dense-tail.md)
- [Homes that give way](homes-that-give-way.md)
- [Seats: one core for two threads that take turns](seats.md)
- [A stream's two ends on one core](streams-on-one-core.md)
- Not in the product: [Sizing the hearth, and what made a bad round](sizing-the-hearth.md)
- Not in the product: [The square-root rule for placement](the-square-root-rule.md)

## Go and other runtimes

- [A watchdog for Go's wake-ups](a-watchdog-for-go.md)
- [Go's naps and polls](go-below-its-peak.md)
- [Holding Go's wake-ups](go-wake-ups.md)
- [Go, gRPC and the JVM below their peak](threaded-runtimes.md)
- [What a message costs a blocking thread](cost-of-a-blocking-thread.md)
- Not in the product: [Go's scheduler on rings](go-scheduler.md)
- Not in the product: [Go on one thread](go-on-one-thread.md)
- Not in the product: [Go that fans out](go-that-fans-out.md)
- Not in the product: [One look for the whole host](one-look-for-the-host.md)

## The library's own cost

- [The short ring path](short-path.md)
- [Cache misses on the small-message path](cache-misses.md)
- [Cold turns](cold-turns.md)
- [One wake-up for a message](one-wake-up-for-a-message.md)
- [Cheap when cold](cheap-when-cold.md)
- [The cost of a start, a fork and an exec](start-up-cost.md)
- [A server that forks for each connection](forking-server.md)
- [Counting what a fork, an exec and a short connection cost](pages-of-a-fork.md)
- [What forks and many threads cost](costs-of-forks-and-threads.md)
- [What short connections still cost](what-short-connections-still-cost.md)
- [Short connections and forks, counted again](short-connections-counted-again.md)
- [The rows that lose to TCP](rows-that-lose.md)
- [What traffic on TCP pays, measured in turns](the-last-few-percent.md)
- Not in the product: [What traffic on TCP pays](traffic-on-tcp.md)

## Firewalls and packet rewriters

- [Rings obey the network](rings-obey-the-network.md)
- [A write proves the network](a-write-proves-the-network.md)
- [Keeping a firewall's memory of a connection on rings](firewalls.md)
- [Sockets whose bytes another party handles](socket-maps.md)
- [Bytes that a rewriter adds, and bytes that a map drops](added-and-dropped-bytes.md)
- [Bytes that nobody announced end the connection](unannounced-bytes.md)

## The agent

- [Who owns a VM's life](a-vms-life.md)
- [One store for live state](one-store.md)
- [One pool for calls that may stall](one-pool-for-stalling-calls.md)
- [What may block on the agent's main thread](blocking-calls.md)
- [Round a stalled call](round-a-stalled-call.md)
- [The kernel's lock on links](the-lock-on-links.md)
- [Rings that outlive the agent](agent-restarts.md)
- [The agent's death, and the cost of a seal](agent-recovery.md)
- [A restart that keeps rings](restart-signal.md)
- [Reloads](reloads.md)
- [Why agents fell behind, and what they cost](agent-under-load.md)
- [The agent and the tail](the-agent-and-the-tail.md)
- [The agent's share of a dense host](the-agents-share.md)
- [A crowd of quiet workers](a-crowd-of-quiet-workers.md)
- [Cold starts, and the tail of a deploy](cold-starts.md)
- [Commands on a busy host](commands-on-a-busy-host.md)
- [Claims, desks and the new placement against 0.5.0](claims-against-0.5.0.md)
- [Suspicions about the agent that came to nothing](suspicions-about-the-agent.md)

## Crashes and the fleet

- [Crash detection](crash-detection.md)
- [Evidence for a reset](evidence-for-a-reset.md)
- [A socket is reset only when its own connection stays silent](asking-before-a-reset.md)
- [Asking the peer's agent, and the late errors that could be cured](asking-the-peers-agent.md)
- [Overhearing, and what else a reset must wait for](overhearing.md)
- [Overhearing handshakes](overhearing-handshakes.md)
- [Whose connections to check](whose-connections-to-check.md)
- [What a dead VM leaves](what-a-dead-vm-leaves.md)
- [A dead VM's own host sends its resets](the-witness.md)
- [Late errors that must stay, and the simulation's last false resets](lookalikes.md)
- [How long to wait for a silent host](patience.md)
- [Pauses that stop a clock, and cuts that stop an alarm](pauses-and-partial-cuts.md)
- [The directory at 1,000 hosts](the-directory.md)
- [An agent whose cost follows its own host](keepers.md)
- [When the fleet's own traffic is the overload](overload-of-the-fleet.md)
- [A thousand real agents](a-thousand-agents.md)
- [Alarms that hosts pass on](alarms.md)
- [The fleet with real agents, and across real links](the-fleet-at-scale.md)

## Migration

- [Parting memory at a migration](parting-memory.md)
- [What the guest may trust across a restore](surviving-a-restore.md)
- [Making a reset last through a dump](resets-through-a-dump.md)
- [Rousing a sleeper unnoticed, and other mends to moves](rousing-unnoticed.md)
- [VMs with kernels of their own](real-vms.md)
- [libvirt's domains](libvirt.md)

## Containers, tenants and packages

- [Getting into containers](containers.md)
- [A container's VM is its namespace](containers-rows.md)
- [Who executes a container's program](entry-points.md)
- [Adding a runtime to containerd, and knowing CRI-O's pods](containerd-and-cri-o.md)
- [Declared tenants](declared-tenants.md)
- [Labels on Kubernetes namespaces](namespace-labels.md)
- [The runtimes outlast a removal](runtimes-outlast-a-removal.md)
- [The package, upgrades and sanitizers](packaging.md)

## The operator's tools

- [A measured trial](trial.md)
- [Capture by a tap in the guest](capture.md)
- [True reasons for TCP, and services that keep reconnecting](true-reasons.md)
- [Counting the TCP that Nearwire does not carry](counting-tcp.md)
- [Who talks to whom](sampling-traffic.md)
- [Which moves pay](advice.md)
- [Patches that do no harm](kubernetes-patches.md)
- Not in the product: [Forecasting the saving](forecast.md)

## How we measure

- [The workload, and what a CPU-second counts](workload.md)
- [Measuring as hosts run](measuring-as-hosts-run.md)
- [Measuring what users run](measuring-what-users-run.md)
- [A cold start and sockmap by default](honest-defaults.md)
- [Goals and bounds](goals-and-bounds.md)
- [Getting the lab to 2,560 VMs, and across machines](scale.md)
- [Where the time goes on 64 machines](where-the-time-goes.md)
- [Where a dense host's time goes](where-a-dense-hosts-time-goes.md)

## Figures, newest first

- [The figures after the work on limits](figures-at-the-limits.md)
- [The figures of 0.6.0](figures-of-0.6.0.md)
- [What the recall costs in speed](cost-of-the-recall.md)
- [What the bug fixes of 0.5.0 cost](cost-of-the-bug-fixes.md)
- [The figures of 0.5.0](figures-of-0.5.0.md)
- [The figures before 0.5.0](figures-before-0.5.0.md)
- [The figures after vigils](figures-after-vigils.md)
- [The figures after homes and solos](figures-after-homes-and-solos.md)
- [What the lost-byte fixes cost](cost-of-the-lost-byte-fixes.md)
- [Looking for the cost at Larkspur's peak](looking-for-the-cost-at-peak.md)
- [What the fixes of 0.4.0 cost](cost-of-0.4.0.md)
- [The manual's figures for 0.3.0 and 0.4.0](figures-of-earlier-releases.md)
- [The figures of 0.3.0](figures-of-0.3.0.md)

## How we test

- [Comparing with the kernel](differential-testing.md)
- [Checking the protocol: a model, a simulation and fuzzers](checking-the-protocol.md)
- [Testing with real programs](real-programs.md)
- [The chaos record and its checker](chaos-checker.md)
- [A stricter soak](a-stricter-soak.md)
- [A stricter second soak](the-second-soak.md)
- [Chaos by CRIU](chaos-by-criu.md)
- [A test for every bug, open or fixed](tests-for-every-bug.md)
- [The bugs' scripts: filing, headers, one rig, and tests that could not fail](one-rig.md)
- [Tests that can fail](tests-that-can-fail.md)
- [CI's time](ci-time.md)
- [Tests that changed with the rules for endings, and failures on the way](tests-changed-for-the-endings.md)
- [How near the heavy tests come to their bars](heavy-tests-margins.md)

## Independent checks and soaks

- [Faults that have no script](faults-without-a-script.md)
- [Testing the claims](testing-the-claims.md)
- [Testing the agents that follow addresses](testing-the-keepers.md)
- [An independent check of the recall](an-independent-check-of-the-recall.md)
- [The promises of 0.5.0](promises-of-0.5.0.md)
- [The promises of 0.6.0](promises-of-0.6.0.md)
- [What the manual promises beyond 0.4.0](promises-beyond-0.4.0.md)
- [A record of clients' calls, before the fixes](record-before-the-fixes.md)
- [A record of clients' calls after the last group of fixes](record-after-the-fixes.md)
- [Runs for four fixed races](runs-for-four-fixed-races.md)
- [Soaking a dense host](soaking-a-dense-host.md)
- [Trying the upgrade, the waits and the dense host](trying-the-dense-host.md)
- [Trying to break the socket maps' fix and the backstop](breaking-maps-and-backstop.md)
- [Breaking the fixes for slow readers, unseen closes and restores](breaking-the-fixes-for-readers-and-restores.md)
- [Breaking the restructured agent and fleet](breaking-the-new-agent.md)
- [What the soaks of 0.4.0 found](soaks-of-0.4.0.md)
- [The last check](the-last-record.md)
- [Settling what the manual promised](settling-the-promises.md)
- [Other projects' tests, after the rewriter's changes](outside-suites-0.4.0.md)
- [Stalls after a queue](stalls-after-a-queue.md)
- [The independent check of 0.3.0](checking-0.3.0.md)

## Tests that changed

- [The tests that changed with the recall](recall-tests.md)
- [The tests that changed for the claims](tests-changed-for-the-claims.md)
- [The tests that changed with the work on limits](tests-changed-for-the-limits.md)
- [The scripts of hand-backs, passing and sandboxes after the recall](recall-tests-of-hands.md)
- [The scripts of forks, sockets and waits after the recall](recall-tests-of-sockets.md)
- [The tests that changed between 0.4.0 and 0.5.0](changed-tests-0.5.0.md)
- [A second check of the tests that changed for 0.5.0](changed-tests-0.5.0-second-check.md)
- [A third check of the tests that changed for 0.5.0](changed-tests-0.5.0-third-check.md)
- [A fourth check of the tests that changed for 0.5.0](changed-tests-0.5.0-fourth-check.md)
- [The tests that changed with the last group of fixes](changed-tests-0.5.0-fifth-check.md)
- [The last changes before 0.6.0, and their tests](changed-tests-0.6.0.md)
- [The tests that changed for 0.4.0](changed-tests-0.4.0.md)
- [The tests that changed for 0.4.0: a second check](changed-tests-0.4.0-second-check.md)
- [The tests that changed for 0.4.0: a third check](changed-tests-0.4.0-third-check.md)
- [The tests that changed for 0.4.0: a fourth check](changed-tests-0.4.0-fourth-check.md)
- [The tests that changed for 0.4.0: a fifth check](changed-tests-0.4.0-fifth-check.md)

## Tests that failed by chance

- [Tests that failed by chance](tests-that-failed-by-chance.md)
- [Tests of the guest that failed by chance](late-pairing-in-tests.md)
- [The agent's and the fleet's tests that failed by chance](agent-tests-that-failed-by-chance.md)
- [Emulated tests that failed by chance](emulated-tests-that-failed-by-chance.md)
- [Chance in the short chaos run](chance-in-the-short-chaos-run.md)
- [Rare failures of the short chaos run](rare-failures-of-the-short-run.md)
- [The tests that kept 0.5.0 from landing](tests-that-refused-0.5.0.md)
- [Three tests saw the machine's own tenants](tests-that-saw-the-machines-tenants.md)
- [Why `chaos.second_errors` failed now and then](second-errors-missed-socket.md)
- [A test of homes forgot the client's](status-and-two-homes.md)
- [Tests that failed now and then](ci-flakes.md)

## The manual and the releases

- [A manual that a newcomer can use](the-manual.md)
- [A newcomer's walk through 0.6.0, and the proof of its upgrade](release-0.6.0.md)
- [Each release's changes in full](changes-by-release.md)
