# A reset for lost bytes was reported twice among forked holders

**Found by.** A model, which read it in the code.

**How it showed.** Parent and child each got `ECONNRESET` for one death, where TCP gives it to one of them.

**Cause.** Relatives agreed on who reports it in a table of 250 entries that was never freed. And a parent that came second reset the
kernel's socket without looking at the table.

**Fix.** The first holder to report a held error leaves a mark on the socket, and every other holder looks for that.
See [the journal of endings](../how-connections-end.md).

**Test.** `test_each_of_many_resets_goes_to_one_holder` in `tests/differential/test_absent_agent.py`.
