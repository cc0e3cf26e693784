# A departure left a forked reader asleep

**Found by.** A model, as a tester of the core's stream.

**How it showed.** A parent wrote and its child read. After `vm depart`, the sleeping child got an answer 1.4 s late, in any kind of wait.

**Cause.** The departure took the child's mark off, and its call went on in the kernel. The parent then took a slot as the only user, and the child's bytes waited there for the agent's recall.

**Fix.** A holder keeps its mark while another has one. The manual already asks for `--file-locks` if several processes hold a connection.

**Not taken.** A call that restarted through the guest would set the mark again at once, and CRIU would refuse a sole holder.
A process could also stop believing the marks after a departure, and have the kernel count the holders. Any idle child would then keep its parent off rings.

**What may be left.** A sole user that sleeps through a departure has no mark until its next call. If an idle relative begins to use the socket meanwhile and takes a slot, the sleeper's bytes should be late by a second or two. That is only reasoned: two scripts did not show it.

**Test.** `tests/bugs/migration/departure_leaves_forked_reader_asleep.py`
