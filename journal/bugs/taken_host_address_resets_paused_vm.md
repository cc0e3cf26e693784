# A host that takes another's address resets that one's paused VMs

A model read it from the code, as an independent tester, and another showed it. It is open, and release 0.3.0 has it too.

**Cause.** A host is known by its address. Another boot there means that the last one's VMs are gone, unless they answer.

**Why it stays.** While the first host's agent is away, a quick reboot looks the same, and its partners are owed an error within 2 s. An identity of the machine's would tell the two apart,
but clones of one image share it, and the records of 0.3.0 have no room for it. Starting the renumbered host's agent first avoids it.

**Test.** `tests/bugs/crashes/taken_host_address_resets_paused_vm.py` shows it, and is marked as open.
