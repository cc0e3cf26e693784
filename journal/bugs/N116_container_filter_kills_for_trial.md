# A container's filter killed for the trial

**Found by.** A model had read it in the code, and another, as an independent tester of release 0.3.0, showed it.

**How it showed.** In a container without the wrapper, whose profile kills for `clone`, a program died at its first socket.

**Cause.** A filter that a container's first process has was assumed to allow the trial.

**Fix.** The assumption is gone. Such a container stays on TCP until it is given `NEARWIRE_SECCOMP_TRIAL=yes`, which is safe under the
engines' own profiles.

**Test.** `tests/bugs/sandboxes/N116_container_filter_kills_for_trial.sh`. `test_a_filter_that_covers_a_container_needs_no_other_assurance`
tested the assumption. It now expects TCP without the variable, and rings with it.
