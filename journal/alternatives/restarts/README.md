# Two other ways to restart the agent

Each patch applies to commit `055418f`. [Rings that outlive the agent](../../agent-restarts.md#the-three-designs-measured) has the figures.

| Patch | Design | What the prototype leaves out |
|---|---|---|
| `supervisor-keeps.patch` | The supervisor holds each session's and channel's descriptors, and the next worker inherits them. Guests do not call again | It never forgets a dropped channel until the next restart, and trusts that no VM has gone |
| `retired-channels.patch` | An adopted channel takes no new connection, and two are sealed each second | Nothing |

Build a patched copy, and give its build folder to `nearwire bench restarts --variant NAME=FOLDER`.
