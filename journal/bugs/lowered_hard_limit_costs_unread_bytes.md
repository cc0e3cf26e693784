# A vfork child's lower hard limit cost the unread bytes

A model, working as an independent tester of release 0.4.0, found it.

**How it showed.** A `vfork` child moved connection 1500 to its input, set both limits on descriptors to 1024, and executed a
program. That got `ENOTCONN` in place of the unread ring bytes.

**Cause.** The guest works on a socket under its parent's number, and the child could not get that number back.

**Fix.** The child has the bytes handed back while it still can: before it lowers the limit, if it has copied the socket, and
before it copies the socket, if it has lowered the limit.

If no agent answers then, the next program still gets `ENOTCONN`.

**Test.** `tests/bugs/fork_and_exec/lowered_hard_limit_costs_unread_bytes.py`.
