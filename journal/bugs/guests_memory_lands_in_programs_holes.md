# The guest's other memory landed in the program's holes

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** It was a lead from [the fork's page](fork_maps_a_page_into_the_programs_hole.md). Tables, thread records, saved bytes and
stubs could lie in a range that the program later unmaps or replaces.

**Cause.** The kernel chose their addresses, and it prefers such holes.

**Fix.** `map_memory` asks for an address 128 to 256 GiB below the libraries. Stubs ask for one 256 to 512 MiB below their code. The kernel
still chooses where those are taken. Our first area, beside the channels', made ThreadSanitizer refuse to start when the guest had mapped
there first.

**Test.** `test_nothing_is_mapped_in_a_hole_that_the_program_has_made` in `tests/raw/test_surroundings.py`
