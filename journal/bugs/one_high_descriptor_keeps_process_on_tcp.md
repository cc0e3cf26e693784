# One high descriptor keeps a process on TCP

**Found by.** A model, as an independent tester of [another fix](guest_holds_lowest_number_for_a_moment.md). No release had this fault.

**How it showed.** A threaded program that held descriptor 976 under a limit of 1,024 never got rings.

**Cause.** The guest then took its own brief copy, at 1,008, for the lowest free number.

**Fix.** It always goes by the number from which it moved that copy.

**Test.** `tests/bugs/descriptors/one_high_descriptor_keeps_process_on_tcp.py`.
