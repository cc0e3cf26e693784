# Connections that had carried no byte delayed a crash's error

**Found by.** A model, as an independent tester of [the fix](keepalives_stall_unfinished_handshake.md) that brought it.

**How it showed.** A VM with 4,000 unused connections crashed, and a VM whose firewall drops stray packets took its address at once. On four
cores the last error came after 2.0 to 2.3 s, and after 1.3 s before that fix.

**Cause.** The new owner's agent looked whether each missing socket was half-open, and every such look started a thread. That made 11,000 threads.

**Fix.** One thread makes the looks for a whole batch of questions. The last error comes after 1.3 to 1.4 s.

**Cost.** None.

**Test.** `tests/bugs/crashes/unused_connections_delay_crash_error.py`
