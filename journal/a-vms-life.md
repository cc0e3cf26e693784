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
