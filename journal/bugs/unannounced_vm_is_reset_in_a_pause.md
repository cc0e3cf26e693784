# A VM that is paused before it is announced is taken for dead

A model found it, by reading release 0.3.0. It is open.

**Cause.** Its process at the source has ended, no agent knows of its new one, and it answers nothing.

**Why it stays.** A VM that dies in a migration looks exactly so, and its partners are owed an error within 2 s. The half of
this that a queue caused [is cured](../asking-the-peers-agent.md#a-vm-that-may-be-anywhere).

**Test.** `tests/bugs/crashes/unannounced_vm_is_reset_in_a_pause.py` shows it, and is marked as open.

**What we tried.** There are two ways out: to wait longer, or to be told sooner. [Each ran once](../alternatives/remaining-faults/README.md).

| | A VM that is silent for 3 s | A VM that dies on the way |
|---|---|---|
| As it is | Reset after 1.48 s | Reset after 1.52 s |
| `fleet.partition_ms = 4000` | Kept | Reset after **4.10 s** |
| `vm arrive` before the source's process ends | Kept | Not run |

Until the third second, the script and that death are the same commands and the same packets. So no rule can keep the one and reset the other within 2 s.
`Lookalikes.ADeathInTransitAndAPauseBeforeTheAnnouncement` plays both, and checks that the same packets reach the partner's host at the same times for 2 s.
The script's program does live on in its old namespace, but only because a lab moves a link and no memory. After a true migration the source has nothing left to look at.
Only the orchestrator knows more, and it needs no new command to say so: `vm arrive` works on a VM that is still paused.
[The patient setting](../patience.md#what-the-default-still-costs) keeps such a VM for a minute.
