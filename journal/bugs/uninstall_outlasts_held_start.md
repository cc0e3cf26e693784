# An uninstall outlasted a start that was held up

**Found by.** A model, as what was left of [an earlier fix](uninstall_under_load_puts_linker_error_in_streams.md).

**How it showed.** A program was stopped for more than 3 s, between its parent's look at the library and its own linker's. The linker then complained on
standard error.

**Fix.** `retire-library` marks the library and waits as before. It then looks at each process that maps or names it. If one has a thread that is stopped,
frozen or starved, or names the library and has not loaded it, that one file stays, with its mark. The package keeps it by a diversion that lasts for the
removal, so the file is never absent.

| Other option | Why not |
|---|---|
| Preload a stub with no code, whose `DT_AUXILIARY` names the library | It works on glibc, which is then silent even if the library is deleted by hand, and three runs of 2,000 starts showed no clear cost. But musl ignored it, so a musl program that a shell starts would lose its rings. The stub must also outlive the installation, as in `/run`. A `chroot` or an AppArmor profile that has only `/usr` would lack it, and so would a CRIU target where nothing had made it yet |
| Keep the library whenever a process has it mapped | Every uninstall beside a running program would leave a file |
| Wait until no start is under way | A stopped program would hold up the package manager for good |

**What was left.** The complaint could still come if the library was deleted by hand in the instant of a start.

We [built a cure](../alternatives/remaining-faults/README.md) in a small stand-in for the library. The parent keeps open the file that it has looked at, and names it as `/proc/self/fd/N`. The next program closes that, and puts the variable right.

| Start | Outcome |
|---|---|
| The library is deleted between the look and the `exec` | Silent |
| The same with no `/proc` | The complaint |
| Nothing is deleted, and a `posix_spawn` closes the child's descriptors | **The complaint** |
| Nothing is deleted, and it opens a file at that number | **The complaint**, of that file, which the linker tried to load |
| Any | A debugger gets `/proc/self/fd/3` as the library's name |

So it fails for ordinary spawns that are right today. Kept to `exec`, it would leave the fault for `posix_spawn`, `system` and systemd, and still give every process that name. [A later fix](deleted_library_puts_linker_error_in_stream.md) overcame that.

**Test.** `tests/bugs/upgrades/uninstall_outlasts_held_start.py`
