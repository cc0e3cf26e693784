# A reset waits behind a dead peer's bytes

**Found by.** A model, while writing the manual of an earlier release. Another wrote the script.

**How it showed.** With the agent frozen, a peer was killed on unread ring bytes while its own waited for room. `poll` showed no error.

**Cause.** The peer's kernel knows of no unread bytes, so it queues a FIN behind its own.

**Fix.** None, and the bug is open. Nothing reaches this end until it reads, and then it gets every byte and the reset. Reset-on-close
for every socket that spills would destroy the last bytes of a peer that is killed with nothing unread.

**Test.** `tests/bugs/sockets/reset_waits_behind_dead_peers_bytes.py`.
