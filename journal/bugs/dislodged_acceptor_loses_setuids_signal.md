# A dislodged thread lost the signal of a setuid

**Found by.** A model, in a stress of its own [fix](dup2_onto_acceptors_copy_fails.md).

**How it showed.** `setuid` never returned, while another thread had accepting threads dislodged. No release had this fault.

**Cause.** Both use signal 33. The guest dropped every pending one if its own was late, and took a held one for its own.

**Fix.** Nothing is dropped if the signal has a handler, and the C library's stays held.

**Test.** `tests/bugs/signals/dislodged_acceptor_loses_setuids_signal.py`.
