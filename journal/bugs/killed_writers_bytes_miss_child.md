# A killed writer's bytes missed its reader's child

**Found by.** A model, as a tester of the core's stream.

**How it showed.** A server wrote its last words and was killed. A forked child of the client got an error in their place, in three cases.

| The child | Cause | Fix |
|---|---|---|
| First passes the socket on | It marked the socket as handed on before it joined, and took that mark for its parent's `exec` | Passing and pinning join first. If the mark is there all the same, the agent rouses the parent |
| Has become another user | It may not signal its parent to [refill](killed_writers_bytes_miss_next_holder.md) the socket | Its request names its descriptor. The agent finds the parent by its mark on that socket, sees that it has a guest, and sends the signal |
| Has lost its parent too, while the agent is paused | It waited 0.5 s for the agent's refill | [A paused agent's time does not count](../a-new-holder-waits.md) |

**Test.** `tests/bugs/fork_and_exec/killed_writers_bytes_miss_child.py`
