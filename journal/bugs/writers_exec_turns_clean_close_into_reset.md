# A writer's next program read a clean close as a reset

**Found by.** A model, which recorded it as a cost of [the rule of doubt](../changing-hands.md).

**How it showed.** With the agent frozen and the reader busy, a writer's `exec` took 6 s. The next program then read `ECONNRESET` although the
peer had read everything and closed. One outside Nearwire got that error at once.

**Cause.** The next program cannot see the ring, and nothing brought it proof that the bytes had been read.

**Fix.** The writer [sends its ring's last byte over TCP](../the-last-byte.md), so that the peer's kernel tells a death from a close.

**Test.** `tests/bugs/fork_and_exec/writers_exec_turns_clean_close_into_reset.py`, and
`test_a_writer_that_is_killed_with_its_last_byte_in_hand_leaves_a_reset` in `tests/differential/test_absent_agent.py`.
