# A Python worker timed out with an answer in its ring

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** An asyncio program started a `multiprocessing` worker, whose reader thread slept to its timeout.

**Cause.** The same as in [the forking server](forking_servers_child_hangs.md).

**Fix.** The child counts its watches.

**Test.** `tests/bugs/fork_and_exec/forked_python_worker_hangs_in_recv.py`.
