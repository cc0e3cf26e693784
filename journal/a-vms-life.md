# Who owns a VM's life

In 0.3.0 the registry, the crash monitor and the fleet's directory each kept a copy of a VM's state. Names and two timers
that nothing cancelled joined them. Nine of the testers' scripts came from that: living VMs were declared dead, and dead ones never were.

## The rule

The registry has one stored row for each run, and a row leaves only with a verdict.

| State | Event | Next |
|---|---|---|
| Present | `depart` | Departed, once sealed and stored |
| Present | Its process or container ends, or a new worker finds its namespace gone | Dead |
| Departed | The same | Missing. The row stays until the VM is announced elsewhere or presumed dead |
| Any | `remove --crashed` | Dead |
| Departed or missing | `arrive` here | Present |
| Any | `add` of the same run | The same state. A present VM claims its addresses again if the fleet has lost one |
| Present | `remove` | Gone, with no resets |

The monitor has no timer of its own. After each change it looks whether a VM whose process has ended still has a record
that places it here, and tells the registry when it has none. That report carries the row's admission number, so a stale one does nothing.

## Options that lost

- **Dropping a departed row as soon as its process ends** needs no waiting at all. But on a host with no fleet, the
  `remove` that follows is the only word that the VM has arrived safely, and it would have found no row.
- **A tombstone for a row whose namespace is gone,** to await `remove --crashed`, would need its own expiry, and a
  container's end may never be reported. The agent gives the verdict itself. If the namespace lives on under another
  path, its connections answer when they are asked, and stay.

The cost is one more field in state.json, `run`. A row whose namespace is still there does leave
[a tombstone after an unseen crash](bugs/crash_while_agent_is_stopped_resets_nothing.md).

## The table in the code

The rule above was kept by `departed`, `swept`, `is_sealing`, `has_stored_departure` and `announced`, and by three collections for the
registered, the released and the dead. Now `broker/life.cpp` has one table, and the registry has one collection with an index by name.

Writing the flags out showed that two questions had been folded together: where the VM is, and whether it may have channels that this
worker does not hold. Three answers to the second, for a VM that is here, leaving or departed, make nine states. `life_test.cpp` walks every
sequence of events with a record of what the effects have done, and checks that no departure is confirmed with a session, a seal or a
search outstanding, and that none goes unanswered.

- **Missing is no state here.** The registry does the same for a missing VM as for a departed one, and only the fleet knows when it ends.
  The fleet still has a `departed` of its own for each VM, which it is told of.
- **`announced` was no state either.** It meant that this worker had given out the admission number, which a comparison says.
- **Admission is outside the table.** It takes a description and can fail, which a pure step cannot.
- A VM that this worker had restored, sent off and taken back was searched again for nothing. The table has no row for that.

## Reference: commands for an orchestrator

These are the present rules in full. The manual has the common cases.

`man nearwire` gives the same commands as JSON, for a program to send.

| `nearwire vm ...` | When to run it |
|---|---|
| `add NAME --netns PATH [--address A...] [--tenant T] [--pid P]` | A VM has started, or its addresses have changed. A repeated `add` keeps the tenant and `P` unless they are given, and leaves a departed VM departed |
| `depart NAME [--to HOST] [--images DIR [--within SECONDS]]` | A migration is about to start |
| `arrive NAME --netns PATH --incarnation N --tenant T`, with `add`'s options | The VM is on its new host |
| `arrive NAME --netns PATH --images DIR`, with `add`'s options | CRIU has restored the VM. It keeps its tenant unless another is given |
| `arrive NAME` | The migration is called off |
| `remove NAME` | The VM has stopped or left. Connections to it are not reset |
| `remove NAME --crashed` | The VM has crashed. Connections to it are reset on every host |

- A VM keeps its `NAME` on every host, and no other VM there may have it, even in another tenant.
- A VM in a new namespace needs `--tenant` again, unless [its tenant is declared](declared-tenants.md#reference-tenants).
- `P` is a running process whose end means that the VM has crashed. If it ends while no agent runs, the next agent resets the connections of the
  programs that it knew. Younger programs may be the VM's next run. They keep their connections until 1 s after a `remove --crashed` that no `add` has followed.
- An `add` that is refused leaves the registered VM as it was. For a departed VM, a new `P` belongs to the same run if the old one still lives or `--incarnation` says so.
- `remove --crashed` also counts after `agent leave`. If the agent has lost its state, it cannot tell which VM the name means. It then presumes dead each VM that ran here without `--pid` and has not been added again, and each keeps its connections only if it answers then.
- `PATH` must go on naming the namespace. Otherwise a restarted agent takes a VM without `--pid` to have ended.
- After a `depart` without `--images`, the agent has to notice CRIU at work. It misses a dump while it is stopped. It may also miss a short one while dozens of VMs have departed, and then allows only [1.4 s until the arrival](../docs/migration.md#the-steps-of-a-migration).
- Just after an agent's restart, `depart` may refuse a VM that starts processes faster than the agent can look at them. Try again.
