# A service that started during a removal brought the agent back

**Found by** a tester, a model, with a timer whose job had the documented drop-in.

**How it showed.** `apt remove nearwire` succeeded, and left a running agent of a deleted program. Connections were on rings, and no command was left to drain them.

**Cause.** The drop-in has `Wants=nearwire.service`. A removal stops the agent, and then waits 3 s before it deletes the library. A service that started in that time started the agent too,
which took the removal for one that had been cut short, and registered the VMs again. `make uninstall` had the same window.

**Fix.** Before it stops the agent, a removal links `/run/nearwire-remover` to its own process in `/proc`, and the unit does not start while that link resolves. So the bar ends with the remover, however that ends.
Our first fix used the mark that a removal puts on the library. Another tester showed that this outlasts a killed `dpkg`, so that `systemctl start` started nothing. Masking the unit would have had the same fault.

**Test.** `test_a_service_that_starts_during_a_removal_does_not_bring_the_agent_back` in `tests/packaging/test_systemd.py` starts the service inside the wait. It fails without the fix. It then kills a removal, and starts the agent.
The tester's script passes, and so does a variant that starts the service without a break throughout the removal. `make uninstall` under a live systemd was only read.
