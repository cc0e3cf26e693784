# A socket at its limit of unsent bytes was called writable

**Found by.** A model, as an independent tester before release.

**How it showed.** With `TCP_NOTSENT_LOWAT` and a slow reader, `select` reported room 200 ms after each refused write, and the next write gave `EAGAIN`.

**Cause.** The rule for early room looked only at the send buffer.

**Fix.** It also holds to that limit, as the kernel does. `net.ipv4.tcp_notsent_lowat` counts as it was when the process first needed it.

**Test.** `tests/bugs/sockets/early_room_ignores_unsent_limit.py`
