# A Go program paid for all its idle threads at each sleep

**Found by.** A model, as a tester.

**How it showed.** Go keeps the threads of a burst of blocked calls. After 3,000 of them, two goroutines that took turns used 1,125 ms of user time, against 118 without Nearwire.

**Cause.** To learn whether all threads sleep, the loader counted their records before each of the runtime's waits.

**Fix.** The guest keeps that count as threads begin and end.

**Test.** `tests/bugs/loader/go_pays_for_idle_threads_at_each_sleep.py` measures the memory that is touched, which a busy machine does not change.
