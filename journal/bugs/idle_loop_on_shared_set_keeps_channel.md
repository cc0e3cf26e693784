# An idle loop on a shared set kept an ended channel

**Found by.** A model, which left it out of [an earlier fix](idle_epoll_loop_keeps_unused_channel.md).

**How it showed.** An epoll server had forked once, or had taken its set through `exec`. It kept a sealed channel mapped for as long as it was idle.

**Cause.** A set that had ever been shared stayed on the direct path, where the agent's bell is not heard.

**Fix.** Such a set hears the bell too, once the process has used it. The bell lies in a private set, which other holders cannot see.

One case is left: a process with several threads, whose set another process may be using. A thread that is already asleep could be woken only
by a bell in the shared set, which the other process would take for an event of its own. That process keeps such a channel until its next socket call.

The chaos run's epoll loops neither fork nor execute, so this cannot have been one of its leaks.

**Test.** `tests/bugs/memory/idle_loop_on_shared_set_keeps_channel.py`.
