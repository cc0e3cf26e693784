# A restart that keeps rings

A stop and a start sealed every channel. On a host of 120,000 connections above TCP's peak, that took 47 s to get over. A killed agent did better,
since its successor [adopts what it finds](agent-restarts.md). But an agent that gets SIGTERM cannot know whether another will come.

| Option | What became of it |
|---|---|
| SIGTERM never seals | Not built. After `helm uninstall`, which drains nothing, rings would run for good with nobody to probe firewalls, hand bytes back or seal for a migration |
| The same, and the library leaves its rings some seconds after its agent has gone | **Chosen.** It serves pods too. The upkeep reads one more word, in the cache line of the notices |
| A process stays behind for a while, and seals if no agent comes | Not built. systemd and Kubernetes kill what stays behind. That also stands in the way of serving hand-backs after a stop, so `exec_outside_resets_after_agent_stops` is still open |
| Another signal for a restart | Built first, as SIGUSR1 for systemd's `RestartKillSignal`, and replaced. A pod gets SIGTERM whatever is meant |

At SIGTERM the worker asks the program on disk for its versions, as at a reload, and seals if they differ or if that program does not work. Otherwise it writes
`restart_seconds` into each mailbox, and its successor clears that. The time [counts from the stop](bugs/idle_rings_outlive_a_stop.md).
SIGINT seals at once. The unit sends it for a stop, since systemd knows which is meant, and an uninstall runs `agent leave` before that.

**What it costs.** With no agent, [a program outside Nearwire cannot inherit unread ring bytes](bugs/exec_outside_resets_after_agent_stops.md). After SIGTERM with no new start,
that now holds for bytes written in the next minute too. A restart within the 5 s that such an `exec` waits does no harm.
