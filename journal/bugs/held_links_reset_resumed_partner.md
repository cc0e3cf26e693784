# A wait for the lock on links made a new worker reset a resumed partner

A model found it while tracing why [an older script](held_up_agent_resets_resumed_partner.md) failed on a crowded machine. Release 0.5.0 has it.

**How it showed.** A paused VM's peer migrated and was not announced. The pause ended as the worker was replaced, and their healthy connection was reset.

**Cause.** [The file `fleet.unplugged`](next_worker_resets_resumed_partner.md) named a VM for 1.1 s after a look had found it with no link. A look takes the whole machine's lock on links.
While one waited for that, the VM dropped out of the file, or never got into it. The next worker then allowed no time for ARP's retry.

**Wrong guess.** We first blamed a lack of CPU time. The older script passed 12 runs beside 24 busy loops on its two cores, and 6 beside 90.

**Fix.** The file also names each VM whose check has been in one step for 0.4 s.

**Cost.** If the worker is replaced just then, that VM's error for a death in a migration comes 1.3 s after the restart.

**What remains.** A worker that is replaced within 0.4 s of its first look's start has [seen nothing of the pause](unseen_pause_resets_resumed_partner.md).

**Test.** `tests/bugs/migration/held_links_reset_resumed_partner.py`
