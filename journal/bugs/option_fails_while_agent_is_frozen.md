# An option fails while the agent is frozen

**Found by.** A model, while writing the manual of an earlier release. Another wrote the script.

**How it showed.** Setting `SO_RCVLOWAT` on unread ring bytes gave `ENOBUFS` after 5 s. Nothing was lost.

**Cause.** Only the kernel honours the option, and only the agent may put the bytes into its queue.

**Before the recall.** There was no fix. The guest would have to imitate each such option over its saved bytes, and its imitations were a
source of wrong answers.

**Fix.** [The recall](../recall.md). The option needs no bytes put into the kernel's queue.

**Test.** `tests/bugs/sockets/option_fails_while_agent_is_frozen.py`.
