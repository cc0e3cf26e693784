# A fork put a page into a hole in the program's mappings

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A program freed a page in a range that it had reserved, forked, and then freed or remapped the whole range. That
destroyed a page of the guest's.

**Cause.** The page that relatives share was mapped at the first fork, wherever the kernel chose.

**Fix.** It is mapped over a page of the guest's own data, so it takes no new address.

**Test.** `tests/bugs/fork_and_exec/fork_maps_a_page_into_the_programs_hole.sh`.
