# A partner that had just arrived reset an unannounced next owner

**Found by.** A model, which traced seed 62006499 of the fleet's simulation with `--lives`. It was not repeated with real agents.

**How it showed.** A VM had connections to the next owner of a dead VM's address, and migrated. That owner was cut off before its announcement got through, and the connections were reset 0.6 s into the cut.

**Cause.** The partner's sockets had heard nothing lately, and one had bytes to send, so 0.1 s of asking was enough. That the fleet had heard the address long after the death did not count.

**Fix.** If it has, the partner asks for 1.1 s.

**Cost.** If the dead VM's own kernel was heard over 0.5 s after the death, a partner that can only ask later gets its error a second later.

**Test.** `Schedules.WithAPartnerThatArrivesAsANextOwnerIsCutOffKeepTheirPromises` in `tests/fleet/second_faults_test.cpp`
