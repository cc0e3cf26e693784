# A slow search for heirs resets the heir

This bug is open.

**Found by.** A model. [The grandchild's script](killed_parents_grandchild_is_reset.md) failed twice in six runs at a load of 400, and not in twelve at a load of 200. A search that is held up for 4 s gives the same output. That it caused those two failures is only a guess.

**Cause.** A killed writer's child [gives up after 2.5 s](../a-new-holder-waits.md) in which the agent has read its requests. The agent's loop reads them while another thread is still searching.

**What is left to try.** The agent could keep such requests' connections open while a search runs in their VM, since the child counts only those that are hung up on.
Closing them from a later errand would not do, because a VM's errands get more threads when one is stuck.

**Test.** `tests/bugs/fork_and_exec/slow_search_resets_heir.py`, which is expected to fail.
