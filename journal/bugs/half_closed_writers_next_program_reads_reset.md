# A program that a half-closed writer executed read a clean close as a reset

A model found it. It is the `exec` form of [the same bug for a passed socket](half_closed_writers_heir_reads_reset.md), with the same cause and fix.

**Test.** `tests/bugs/fork_and_exec/half_closed_writers_next_program_reads_reset.py`. It also checks that the program reads a reset if the peer is killed on the bytes.
