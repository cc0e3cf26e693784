# After a seal without proof, a clean close read as a reset

**Found by.** A model, which read it in the code.

**How it showed.** The agent could borrow no socket, as under systemd-nspawn's filter. A writer migrated while its bytes were unread. The reader
then read them, answered and closed, and the writer got `ECONNRESET` after the answer.

**Cause.** The writer's copy of the channel showed the bytes unread and unguarded for ever.

**Fix.** [A new byte from the peer](../the-last-byte.md) is proof for a writer with a sealed slot too. A reader that closes without a word still
gives the reset, since its FIN is that of a death.

**Test.** `test_an_answer_makes_up_for_a_seal_without_proof` in `tests/agent/test_agent_stalls.py`.
