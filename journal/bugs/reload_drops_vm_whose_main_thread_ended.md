# A reload dropped a container whose main thread had ended

A model found it, as an independent tester.

**How it showed.** A container's server called `pthread_exit` in `main`. A reload took the container for dead, and a later pause reset its connection.

**Cause.** It was registered as `/proc/PID/ns/net`, which names nothing once the main thread has ended.

**Fix.** Nearwire then opens the namespace through another of the process's threads.

**Test.** `tests/bugs/agent/reload_drops_vm_whose_main_thread_ended.py`
