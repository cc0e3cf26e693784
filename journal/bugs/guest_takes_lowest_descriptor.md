# The guest took descriptor 2 from a program that was reopening it

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** One thread closed descriptor 2 and opened its log, while another only used a connection. The log got another number.

**Cause.** Each descriptor that the guest makes has the lowest free number for a moment.

**Fix.** The program's calls and the guest's take turns, and the guest moves off 0, 1 and 2 before its turn ends. Higher numbers can still
be skipped. See [private descriptors](../private-descriptors.md).

**Test.** `tests/bugs/descriptors/guest_takes_lowest_descriptor.py`, and `Descriptors.AStandardOneIsReopenedBesideAThreadThatOnlyTalks`.
