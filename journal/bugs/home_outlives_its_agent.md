# A home outlives its agent

**Found by.** A model read it in the code.

**How it showed.** A program's ring traffic ended within a second of its agent. Its threads then kept one core for good, whatever they went on to do.
Since threaded processes get homes, that can be a whole pool of workers.

**Cause.** A process sees its agent's silence only as it waits for rings. The agent releases those that have stopped waiting, but it had gone.

**Fix.** An agent that stops with no successor ends every home first. A new worker under the same supervisor still takes them over.

**Not fixed.** If the supervisor and its worker are both killed, such a home lasts until an agent is back, or the program starts a thread or a child.

**Test.** `test_an_idle_programs_home_ends_with_the_agent` in `tests/placement/test_homes.py`. Its `SIGKILL` case is expected to fail.
