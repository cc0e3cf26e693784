# A hand-back on a stalled disk did not outlive its worker

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** The state folder had stalled, and the worker was killed in a hand-back. After 5 s the holders got `ECONNRESET`.

**Cause.** A hand-back does not wait for the disk, and so went on with no note.

**Fix.** The note goes to [the supervisor's folder in memory](agent_killed_in_hand_back_without_note.md).

**Test.** `tests/bugs/hand_back/agent_killed_in_hand_back_on_stalled_disk.py`
