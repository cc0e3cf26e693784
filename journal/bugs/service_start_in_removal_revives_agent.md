# A service that started during a removal brought the agent back

**Found by** a tester, a model, with a timer whose job had the documented drop-in.

**How it showed.** `apt remove nearwire` succeeded, and left a running agent of a deleted program. Connections were on rings, and no command was left to drain them.

**Cause.** The drop-in has `Wants=nearwire.service`. A removal stops the agent, and then waits 3 s before it deletes the library. A service that started in that time started the agent too,
which took the removal for one that had been cut short, and registered the VMs again. `make uninstall` had the same window.

**Fix.** A removal already marks the library, and whatever ends or undoes a removal takes that mark away. It now sets the mark before it stops the agent, and the unit starts only if the library is there and unmarked.
So after a removal that was killed, the agent does not start until `dpkg --configure nearwire`, or another `make install`. Programs got no library in that state before, either.
Masking the unit was weighed. It would have been a second mark to keep in step with the first.

**Test.** `test_a_service_that_starts_during_a_removal_does_not_bring_the_agent_back` in `tests/packaging/test_systemd.py` starts the service inside the wait. It fails without the fix.
The tester's script passes, and so does a variant that starts the service without a break throughout the removal. `make uninstall` under a live systemd was only read.
