# Declarations were accepted, and changed nothing

**Found by.** A model that tested the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| After `tenant unset` and a reload, a running container stayed in the tenant | The declaration had become an order for its namespace, so that the tenant outlasts the container that brought it. Nothing ended that order | `unset` gives such an order the container's own tenant |
| `vm/NAME` for a container isolated nothing | Any name is a valid subject | `tenant set` warns if a VM of the other kind has that name. It cannot refuse, since the name may be meant for a later VM |
| Discovery never registered a namespace that had a declaration | It waited for a `vm add` that such a host never makes | It registers the namespace in the declared tenant |

**Test.** `tests/bugs/isolation/declarations_are_accepted_and_ignored.py`.
