# A third check of the tests that changed for 0.5.0

Six models that wrote none of the changes shared out the existing tests that changed between `6bafc8f1` and `4c342cd8`. This follows [the second check](changed-tests-0.5.0-second-check.md).
**The findings come from reading the diffs.** No fault was planted in the product. Each describes the test as it is at `4c342cd8`.

## Weaker

| Test | Change | Finding |
|---|---|---|
| `unseen_dup_outlives_ring_bytes` | It accepts `ECONNRESET` with the trigger. It compares 2 bytes in place of 13, in the control too | Weaker. It still catches a silent skip, but its "fixed" includes [a reset where TCP gives the bytes](bugs/unseen_dup_outlives_ring_bytes.md). B2 allows that, and B6 does not |
| `Sweeps.OrByAnsweringAPing` | Four sweeps in place of 400 ms. For a silent peer, a sweep whose listing took 40 ms or more does not count | Weaker about time: a planner that spaced its sweeps further apart would now pass. As strict about who is reset. The old form failed whenever its thread stood still. A report of its failure also read as a reset despite answered pings, which the change's author could not reproduce. That would still fail |
| `test_unharmed.py` | Two more routines may use vector registers | Weaker by those two names, with good reason. Each has one such instruction, and runs only in a signal's handler, for which the kernel saves the registers. The test would not notice a call of `nearwire_leave_handler` from elsewhere |
| `Settings.PortsMayComeInRanges` | `65533:65535` is no longer accepted | It checks more refusals, but drops a spelling that 0.4.0 took. The changelog gives the upgrade step |
| `departure_swallows_threads_interruption`, `nonblocking_read_sleeps_in_hand_back`, `deleted_store_and_killed_worker_forget_vms` | Marked as fixed | The code is the same. But they had 25 or 30 tries in which to show, and now have one run, so they may miss their bug's return |

## Weakened, and restored after this check

| Test | What had been lost | Restored by |
|---|---|---|
| `departed_partner_hears_late_of_crash` | Its limit went from 2 s to 30 s | `1a4c736d`. It now needs the error with no arrival, and has cores of its own |
| `killed_worker_leaves_dead_sockets_answering` | Its limit went from 6 s to 20 s | `fdcb6077`. Its trigger is now surer, and it checks more |
| `interrupted_checkpoint_leaves_vm_departed` | Its wait for rings went from 10 s to 100 s | `6155d1ae` |
| `test_footprint.py` | It allowed two exports that libc lacks, which [broke a program](bugs/pidfd_spawns_command_lacks_library.md) | `9ece6244` |
| `uprobe_before_a_call_skips_ring_bytes` | It no longer tried a site in the program itself | `bf665eb0`. It now tries a library's too |

## As strict, or stricter

| Test | Change | Finding |
|---|---|---|
| `drop_in_preloads_static_launcher`, `drop_in_preloads_what_a_hardened_service_cannot_load` | Standard error goes to a file, which must be empty | As strict. A service whose standard error is a socket now gets no library, so the old form could not fail. `deleted_library_puts_error_in_services_stream` has such a service |
| The backstop's `calls.py` and `unseen.c` | Six more cases. The program imports `ffi_prep_closure_loc` | Stricter, and the old cases expect the same. The import keeps it on rings while the hook is away, which a program without closures no longer is |
| `unredirected_programs_command_lacks_library` | It adds `popen`, an unseen thread and a look at `LD_PRELOAD` afterwards | Stricter. Its known fault also named Valgrind's children, which it never tested. They [still stay on TCP](bugs/unredirected_programs_command_lacks_library.md), and have left the list |
| `held_lock_on_links_kills_worker`, `pods_removal_resets_checkpointed_container`, `rewriters_bytes_are_overtaken` | The set-up has moved to a scenario | As strict, with the same steps and verdict |
| `upgrade_spoils_checkpoints` | It installs by `put-in-place` | As strict. Its `late` half is [an open bug of its own](bugs/checkpoint_after_upgrade_is_refused.md). It does not run the package's `preinst` |
| `test_cni.py` | A repeated ADD no longer registers a VM that a command removed | As strict, with the opposite expectation. The manual says so |
| `unseen_close_gives_next_file_ring_bytes`, `unseen_descriptors.py` | One more import | As strict. It keeps them on rings |
| `test_first_use.py`, `test_upgrades.py` | The download comes before the tests | As strict |
| `doctor_passes_with_pings_blocked` | Marked as fixed | As strict. It accepts a failure on either host, and the host that drops pings still passes |
| `restart_in_restore_leaves_fence`, `numbered_pair.py`, `tenants.py`, `c_client.py`, `near_copy.sh` | Changes to shared support | As strict |
| `test_model.py`, `test_holders.py`, `adoption_test.cpp`, `second_faults_test.cpp` | More cases | Stricter |

The other scripts changed only in their headers or descriptions.
