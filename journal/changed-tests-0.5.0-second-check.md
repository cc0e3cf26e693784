# A second check of the tests that changed for 0.5.0

A model that wrote none of the changes checked `git diff --diff-filter=M 1e41e3e5 9561909d -- tests .ci`, which follows [the first check](changed-tests-0.5.0.md).
**Each finding comes from reading alone, unless it says "ran".** No fault was planted in the product.

## Weaker in one respect

| Test | Change | Finding |
|---|---|---|
| `Timeouts.IdleWaitsUseNoProcessor` | Ten rounds of each wait, and ten times the allowance | As strict about a cost that each wait pays: the waits still last 50 ms, and may use a quarter of that. Weaker about a cost that is paid once, which may now be nearly 500 ms in place of 50 ms. The old form failed on plain TCP in the emulator |
| `tests/suite/run.py`, and the tests that now have cores of their own | Half as many tests share the cores, and builds come first | The same tests, limits and seeds, and a failure in any phase still fails the run. Weaker as a search for faults that need a busy machine. A run at a load of 90 had just shown [one](bugs/slow_guards_reset_queued_hand_backs.md) |

## As strict, or stricter

| Test | Change | Finding |
|---|---|---|
| `uninstall_under_load_puts_linker_error_in_streams` | Each client thread calls its own address of the server | Stricter. The threads, pace, removals and limits are the same, and a thread's exception now fails the test. The new addresses are not registered, so their calls cannot pair. The fault lies in starting programs, and the test never demanded rings |
| `restarts_and_a_move_add_up` | An arrival after 1.78 s is a miss before the outcome is known | As strict: the bar is still 2 s, and such a run could never fail by a late error. It can no longer pass either. One in which no error comes at all used to fail, and now starts again. Ran: four passes, with one miss in five starts at a load of about 50 |
| `test_entry_points.py`, `test_commands.py`, `test_systemd.py` | They expect colons in place of the library's name in `LD_PRELOAD` | Stricter about loading, since only a library that has run writes them. They still compare the whole text and the order. Of the path they see only the length, and a new case in `test_routes.py` checks a loaded library's path |
| `test_each_form_uses_rings_without_root` | A static shell reads the variable | As strict. The Go program's facts must still be those of a plain run, but for that one value |
| `outside_launcher_prints_preload_error` | It looks for the library in the program's maps, and not in its environment | Stricter |
| `unseen_exec_passes_preload_to_launcher` | Open to fixed, with four more cases | Stricter |
| `test_routes.py` | Two more ways to start a program, and three more tests | Stricter |
| `test_lab_faults.py`, `packaging/machine.py` | A process that has ended before its kill is no error | As strict. The move must still fail and be rolled back |
| `take_over_test.cpp` | New signatures | As strict |
| `bugs/run.py`, `conftest.py`, the rigs | They print evidence | As strict. That comes after the verdict, and a time-out or a failed `lab down` still fails |
| `.ci/sanitize`, the fixtures, `other_libcs.py`, `test_recent_node.py` | Builds and downloads come earlier, with other numbers of jobs | As strict: the same flags, versions and assertions |

The tests that did not change were searched for `LD_PRELOAD` too. Most only ask whether it is set, which colons leave true. The others hand its value to a child.
