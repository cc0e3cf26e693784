# A killed writer's bytes needed a VM that can dial itself

**Found by.** A model, as a tester of the core's stream.

**How it showed.** The reader's VM had its loopback link down, or a firewall dropped such packets. A server wrote its last words and was killed, and the client's child got an error in their place.

**Cause.** [The refill](killed_writers_bytes_miss_next_holder.md) connects the socket to a listener at the VM's own address.

**Fix.** If that fails, the refill uses the repair mode, in which a socket connects and takes bytes into its queue with no packet. It then sends a FIN with the shortest timeout, so that the kernel closes it and keeps the queue.
That takes about two seconds, and where the connection was really reset the error is then `ETIMEDOUT`. The agent's refill does the same.

**What is left.** The repair mode needs `CAP_NET_ADMIN`, so [other readers still lose](unprivileged_reader_needs_loopback.md).

**Test.** `tests/bugs/fork_and_exec/killed_writers_bytes_need_loopback.py`
