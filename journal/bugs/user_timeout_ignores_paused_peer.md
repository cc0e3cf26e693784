# `TCP_USER_TIMEOUT` ignored a paused peer

A model noted it while checking release 0.3.0.

**How it showed.** A writer got no error from a paused peer until its ring was full.

**Cause.** Ring bytes count as acknowledged, so the kernel's timer never ran.

**Fix.** With that option, a write behind bytes that have been unread for 100 ms goes through TCP. A single last write
to a paused peer still counts as acknowledged.

**Test.** `tests/bugs/sockets/user_timeout_ignores_paused_peer.py`.
