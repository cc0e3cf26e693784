# A killed writer's bytes did not fit an unprivileged receive buffer

**Found by.** A model, as a tester of the core's stream.

**How it showed.** A client that was not root had 900,000 bytes in its ring when their writer was killed. Its child got an error in their place, on a kernel with the usual `net.core.rmem_max`.

**Cause.** [The refill](killed_writers_bytes_miss_next_holder.md) needs all those bytes in the receive buffer at once, and `SO_RCVBUF` stops at that limit.

**Fix.** The kernel's own tuning goes up to `net.ipv4.tcp_rmem`, and makes room for a low mark at once. So the guest unlocks the buffer's size, raises `SO_RCVLOWAT`, and puts both back. That needs neither a privilege nor the agent.

**Test.** `tests/bugs/fork_and_exec/killed_writers_bytes_exceed_rmem_max.py`
