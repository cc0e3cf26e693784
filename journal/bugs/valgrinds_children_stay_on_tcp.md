# Valgrind's children stay on TCP

This bug is open. It is what remains of [a wider bug](unredirected_programs_command_lacks_library.md).

**Found by.** A model, as a tester.

**How it shows.** A shell under Valgrind starts another, which Valgrind does not follow. That one lacks the library.

**Cause.** Valgrind's tool is a static program that cannot have the loader, so it is given no library to pass on.

**Attempt.** We [gave it the library's path](../alternatives/remaining-faults/README.md), and had the library route its program's commands. The script passed.
But a static program under Valgrind then passes that path on unchecked, and its command in a `chroot` printed the linker's complaint. That trades some speed for a wrong result, so it is not in the product.
To tell the two apart, Nearwire would have to read Valgrind's command line.

**Test.** `tests/bugs/loader/valgrinds_children_stay_on_tcp.sh`
