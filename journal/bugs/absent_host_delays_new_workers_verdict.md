# A host that had long been down delayed a new worker's verdict

A model found it, when the test of [a dead worker's taps](dead_workers_taps_delay_its_successor.md) began to fail. The partner's worker is replaced 0.9 s
after a host's crash, and a third host of the fleet is down. The error comes after 2.1 to 2.2 s. At 371daa5 it came after 1.3 to 1.4 s.

**Cause.** By the log, the verdict comes in time, and the reset waits until the new worker has found the third host silent too. That takes 1.1 s from its start.
A new worker takes every silent VM for one that may have gone elsewhere, and waits for each host that it has not yet heard, since that
[ended a false reset](../asking-the-peers-agent.md).

**Fix.** The stored doubts already say which hosts the last worker had found silent. The new one does not wait for those, unless they show a sign of life.
The error comes after 1.2 to 1.4 s.

**Test.** `tests/bugs/crashes/absent_host_delays_new_workers_verdict.py` has the failing test's workload and limit. The test of the taps
now has only two hosts. It still fails on 62c20d6, with 4.9 s.
