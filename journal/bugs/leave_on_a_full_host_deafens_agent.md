# `agent leave` deafened the agent of a full host

A model found it, as an independent tester.

**How it showed.** With 1,024 VMs the command kept the main thread for 10 to 20 s. It failed, and a hand-back in that time lost its connection.
Registering as many by discovery took as long.

**Cause.** Each VM's change settled all addresses and saved all records.

**Fix.** Changes to many VMs are one step, after which that work is done once. The tester's case now takes 0.8 s. The first try saved only at
the end, and the supervisor took the silent worker for hung, so a long step also saves five times a second.

With 30,000 addresses on one host the step still takes 3 s, most of it in rewriting the fleet's file.

**Test.** `tests/bugs/agent/leave_on_a_full_host_deafens_agent.py`
