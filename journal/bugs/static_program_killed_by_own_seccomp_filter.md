# A static program was killed by its own filter

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** With an allow-list of its own calls, it died of SIGSYS at a signal, a fork or an open in `/proc`.

**Cause.** Only the library stood aside for a filter. The loader went on making calls.

**Fix.** Both stand aside in `handle_common_call`. The loader then still swaps the exact path `/proc/self/exe`, with no call of its own, or
the program could not execute itself. It tries the mapping's link, which root may follow, and then the path that the program started from.

**Test.** `tests/bugs/sandboxes/static_program_killed_by_own_seccomp_filter.sh` and
`test_a_program_with_a_filter_of_its_own_can_still_execute_itself`.
