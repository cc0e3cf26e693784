# Journal

One file for each key decision: the problem, the options with their numbers, and what failed. Figures here are from
the day of the decision. Current ones are in [docs/performance.md](../docs/performance.md).

**The baseline** is commit `bfc806d5862ff4bab98e872423d7320cdf841bfd`, tagged `baseline`: the first that carried real
programs through live migrations. Later versions are timed against it.

| Area | Decisions |
|---|---|
| Getting in | [Where to intercept](where-to-intercept.md), [the raw front end](raw-front-end.md), [signals](signals.md), [echoes](echoes.md), [shared epoll sets](shared-epoll-sets.md) |
| Changing path | [The switch protocol](switch-protocol.md), [discovery](discovery.md), [hand-back](hand-back.md), [its take-over](hand-back-take-over.md), [firewalls](firewalls.md), [after a fork](after-a-fork.md), [after a migration](reunion.md) |
| Speed | [Waiting](waiting.md), [readiness](readiness.md), [moving up, spilling and copying](moving-up-and-spilling.md), [cache misses](cache-misses.md), [epoll_ctl](epoll-ctl.md), [streams](streams.md), [splice](splice.md), [short connections](short-connections.md), [traffic on TCP](traffic-on-tcp.md), [Go's scheduler](go-scheduler.md), [Go's wake-ups](go-wake-ups.md) |
| Memory | [Pooled chunks](memory.md), [a ring for each connection](memory-per-connection.md), [the budget](memory-budget.md) |
| Failure | [The agent's death](agent-recovery.md), [the agent under load](agent-under-load.md), [crash detection](crash-detection.md), [lost bytes](lost-bytes.md) |
| The lab | [Parting memory](parting-memory.md), [scale](scale.md), [the workload](workload.md) |
| Checking | [Comparing with the kernel](differential-testing.md), [real programs](real-programs.md), [the protocol](checking-the-protocol.md), [the chaos checker](chaos-checker.md), [packages and upgrades](packaging.md), [tests that failed now and then](ci-flakes.md) |

The code of the designs that lost is in [alternatives/](alternatives).
