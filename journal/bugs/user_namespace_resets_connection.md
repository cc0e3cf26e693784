# A new user namespace reset a connection

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A server with unread ring bytes entered a new user namespace and then installed a seccomp filter. It stalled for 5 s and
read `ECONNRESET`.

**Cause.** In that namespace the guest cannot see that the agent is root, so its hand-back found no agent.

**Fix.** Unread bytes are handed back before `unshare`, `setns` or `clone` changes the user namespace, as they were for the network's.

**Test.** `tests/bugs/sandboxes/user_namespace_resets_connection.py`.
