# A child that had dropped its privileges lost its connection beside a paused agent

**Found by.** A model, as a tester of the core's stream.

**How it showed.** A server forked, and its child became another user. With the agent paused or away for 5 s, the child's write failed with `ENOBUFS`, and its `exec` reset the connection.

**Cause.** Without the agent only the parent can end its run, and the child asks it by a signal, which the kernel refuses between two users. The child gave up after 5 s, whether or not anybody could have acted.

**Fix.** [The rule for new holders](../a-new-holder-waits.md): time counts only while an agent reads the child's requests. It waits for a paused agent without limit, and 60 s for an absent one.

**Not taken.** The child could join every socket before it changes its user. That would take all of a server's connections off their rings whenever it starts an unprivileged helper.

**Test.** `tests/bugs/fork_and_exec/unprivileged_child_fails_without_agent.py`
