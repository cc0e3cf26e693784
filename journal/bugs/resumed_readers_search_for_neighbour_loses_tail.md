# A reader lost its last bytes while it looked for its neighbour after a pause

A model found it, when the script of [another bug](unrelated_exit_cuts_paused_readers_tail.md) failed in 2 runs of 150, and in 49 of 260 on busy cores.

**How it showed.** A container had exited, and its kernel was delivering 2 MB. The reader's VM was paused, and got `ECONNRESET` about 1 s after the pause, with a quarter of the bytes.

**Cause.** A kernel that sends an ARP request just before its link returns sends the next one a good second later. The agent allowed 1.1 s for that, but counted from the last sweep that had found no link.
That is up to 100 ms before the link returns. A look at the link can also wait for the kernel's lock on links, and one trace lost 0.4 s so.

**Fix.** The time runs from the second sweep that finds the link, since that one begins after the first look has ended. The other script then passed 200 runs of 200 under the same load.

**Cost.** An error that waits for the end of a pause comes up to 0.2 s later.

**A wrong guess.** We swept the pause's length in steps of 20 ms on quiet cores, and saw nothing in 102 runs. The old script's 3 s happen to be just the time in which three ARP requests fail.

**Test.** `tests/bugs/crashes/resumed_readers_search_for_neighbour_loses_tail.py` showed it in 13 runs of 14 before the fix, and in none after.
