# A call between two landings kept a program on TCP

**Found by.** A model, as a tester with Debian 13's musl and static BusyBox.

**Cause.** There were two. The search read each table of cases on into the next one, whose distances then seemed to lead all over the code. Of the landings that it saw within six bytes of a site, 23 of 116 came from tables in musl 1.2.5, and 268 of 1,020 in BusyBox.
One on a `syscall` and one just after it left no number and no room.

With that cured we built musl with `-Os`, as Alpine does, and it failed again. Its `posix_spawn` has one `syscall` for both `chdir` and `fchdir`, and real branches land on it and after it.

**Fix.** A table ends where the next thing that the code names begins. The tables of a site's own function are still read to their ends.
A site with no room becomes a short jump, which no landing can harm. The long jump lies in padding within the routine, or else ten bytes of nearby instructions are displaced for it.

With both landings forced on every site, 511 of glibc's 526 get a jump, 404 of musl's 505, and 291 of the small musl's 485. Those that we read among the rest are wrappers of a few instructions, with no branch that could land there.
We have not run Alpine's own build.

**Test.** `tests/bugs/loader/call_between_two_landings_keeps_program_on_tcp.py`, and two tests of Debian 13's files in `tests/raw/test_c_programs.py`.
