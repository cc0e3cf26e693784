# A young program outlives a crash that nobody saw

This bug is open. A model found it as what remained of [an earlier one](unseen_crash_spares_frozen_programs.md).

**How it shows.** While no agent runs, a VM starts a server, and then its `--pid` ends. The server lives on, and its clients get no error until
`vm remove --crashed`.

**Why it stays.** Swap the two events, and the server belongs to the VM's next run, whose connections must be kept. The next agent finds the same in
both cases, since the kernel keeps no time of death for a process that has been reaped. The server's parent does not tell either: one
supervisor may start both runs. Of the two mistakes, this one harms no healthy connection.

Only a watcher that outlives the agent could record the time of death, and that would be an agent with absences of its own.

**Test.** `tests/bugs/crashes/young_program_outlives_unseen_crash.py`, which is expected to fail.
