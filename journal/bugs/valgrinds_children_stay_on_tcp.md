# Valgrind's children stay on TCP

This bug is open. It is what remains of [a wider bug](unredirected_programs_command_lacks_library.md).

**Found by.** A model, as a tester.

**How it shows.** A shell under Valgrind starts another, which Valgrind does not follow. That one lacks the library.

**Cause.** The library takes its name out of `LD_PRELOAD`, and under Valgrind it does not see the `exec` at which it would put that back.

**Why it stays.** No fix was built. A name that stayed there would reach programs that must not load the library, such as those under a seccomp filter.

**Test.** `tests/bugs/loader/valgrinds_children_stay_on_tcp.sh`
