# A container's VM is its namespace

In 0.3.0 the first enrolment of a network namespace fixed its VM's name and addresses, and the rest only counted references. Four of
the testers' scripts came from that.

## The rule

A container's command names its VM by the namespace's cookie as well as by name. The VM has the addresses of all its CNI attachments.
An address is dead once its attachment is deleted, or once another container's end finds it gone from the namespace.

The fleet can only end a whole run. So when a VM loses some addresses, it is first cut down to those, then ended, and then added again with the rest.
The connections on its other networks leave their rings for a moment, and none is reset. Ending it with all its addresses would have saved one
command, but would have made the living ones look like a next owner's, whose partners are asked one by one.

## Options that lost

- **Naming rows by the cookie alone** would let a container's end remove a namespace that an operator had registered under another name.
- **Letting the agent rewrite an enrolment** whose name was taken would put a lock and a disk on its main thread.
- **Keeping the row through a reload's gap** needs a state and a timer of its own. A departure followed by an end was that state already, but
  [its timer reset a slow reload's connections](bugs/slow_network_reload_resets_connections.md).

## Costs

An enrolment has two more fields, `addresses` and `reloader`, and state.json has
[a copy of the enrolments](bugs/container_crash_unreported_after_state_folder_is_restored.md).
