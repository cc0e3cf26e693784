# A high descriptor is reset at exec while the agent is away

A model found it in 0.4.0, as an independent tester.

**How it showed.** With no agent, a program that inherits unread ring bytes through `exec` gets `ECONNRESET` if all its sockets have numbers above 1,023.

**Cause, as read.** The next guest looks past descriptor 1,023 only if it has found a marked socket below, so it never opens the wrapper.

**Fix.** The next guest reads the whole of `/proc/self/fd`, and looks as far as the highest wrapper there. With no `/proc` the old limit remains.

**Test.** `tests/bugs/fork_and_exec/exec_of_high_descriptor_resets_with_agent_away.py`
