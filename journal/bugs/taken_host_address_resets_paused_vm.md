# A host that takes another's address resets that one's paused VMs

A model read it from the code, as an independent tester, and another showed it. It is open, and release 0.3.0 has it too.

**Cause.** A host is known by its address. Another boot there means that the last one's VMs are gone, unless they answer.

**Why it stays.** While the first host's agent is away, a quick reboot looks the same, and its partners are owed an error within 2 s. An identity of the machine's would tell the two apart,
but clones of one image share it, and the records of 0.3.0 have no room for it. Starting the renumbered host's agent first avoids it.

**What we tried.** [A patch](../alternatives/remaining-faults/machine_in_boot.patch) names the machine in the top bits of its boot, by the hardware address of the fleet's link. The script then passes.
But when [a host crashes and another machine takes its address](../alternatives/remaining-faults/replaced_host.py), the partner had no error after 10 s, against one after 0.36 s without the patch.
The new machine answers the pings, so no verdict ever comes. To count the old host as silent would reset the script's paused VM again, since nobody hears that host for 3 s. Each ran once.

**Test.** `tests/bugs/crashes/taken_host_address_resets_paused_vm.py` shows it, and is marked as open.
