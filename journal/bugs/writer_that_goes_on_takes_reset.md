# A writer that goes on takes the reset

This was never a bug. It is the half of [the overtaking reader](outside_reader_overtakes_stand_in_error.md) in which Nearwire must do as TCP does:
the writer's next call gets `ECONNRESET`, and a second holder reads an end of file.

**Test.** `tests/bugs/passing/writer_that_goes_on_takes_reset.py`
