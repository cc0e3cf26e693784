# The tests that changed for 0.4.0: a fifth check

A model that wrote none of the changes read each changed or deleted line in `tests` and `.ci`, from commit 83c8d380 to a8ee69ea, and ran the scripts on two cores.
To see whether a script still shows its bug, it took the fix out of a copy of the product. Tests that were only added, or only lost the mark of an open bug, are not listed.

The rules and the four verdicts are those of [the first check](changed-tests-0.4.0.md). **Two waits for rings were loosened, and have been put right. Running uWSGI's script alone hid a fault, which is now an open bug.**

## Changes that were against the rules

| Test | Change | Finding |
|---|---|---|
| `connect` in `record/pair.py` | After its 300 exchanges, it made more for up to 5 s until one used rings. | **Loosened, and put right.** The old form was wrong, since it failed if the agent was paused for 1 s. But the new one allowed thousands of exchanges, and went on in silence if rings never came. It again makes exactly 300. The last 50 are 0.1 s apart while they go over TCP, and the set-up fails if none uses rings. |
| `full_share_of_files_resets_a_connection.py` | Its 40 exchanges went on until one used rings. | **Loosened, and put right.** The old form was wrong in the same way, but the new one was bounded only by a wait of 30 s for an answer. It again makes exactly 40, and pauses after each of the last 25 that goes over TCP. The check of rings and the verdict never changed. |
| `uwsgi_reload_truncates_downloads.sh` | It runs alone. | **Loosened, and now kept as an open bug.** On overloaded cores plain TCP does lose a response now and then, so the script cannot judge there. But in 53 such runs Nearwire lost 85 and plain TCP lost 13. The script still runs alone, and [a new one](bugs/uwsgi_reload_on_busy_cores_truncates_downloads.md) makes the load and compares the two. |

The check ran 71 scripts of `bugs/record` with each form of the wait. Both times 52 passed, and the 19 open ones showed their bugs. Each of the 305 waits ended at its first look, so no script sits out the 5 s.
The two scripts that now pass `rounds=300` connect across hosts there, and make the same exchanges as before.

`has_ring_bytes` has an older weakness. It said yes for a byte on TCP when it was asked at once, and no 0.1 s later, probably because Nagle's algorithm held the byte back. The set-up's new failure covers that for the default `connect`.

## Other checks, limits and timing that changed

| Test | Change | Finding |
|---|---|---|
| `question_ignores_ports_and_cgroups.py` | The server chooses the connections to lose by address and port. | **As strict.** With the ports forced to clash, the old form fails and the new one passes. Without the fix, the new one lost 6 sound connections. |
| `query_resets_unfinished_handshake.py` | Its body moved to `half_open.py`. | **As strict.** The steps, sleeps and verdict are the same. It fails only if both its own fix and [the later one](bugs/keepalives_stall_unfinished_handshake.md) are taken out, since either now prevents the reset. So it no longer guards its own fix alone. |
| `call_outside_the_searched_code_skips_ring_bytes.sh` | It keeps only the write through `/proc`, in a program whose constants are not executable. | **As strict.** The old program now moves to TCP on purpose, which hides the open bug, and the new one shows it. The other case must pass in `call_among_many_constants_skips_ring_bytes.sh`, which fails without the fix unless a fixed build has already saved a list for its program. |
| `fleet/owners.py` | The next owner gets the old one's MAC only when it takes over. | **As strict.** Two living VMs with one MAC are a broken network. The rules and the 2 s are the same. The firewall's script fails without its fix, and the open one still shows its bug. The check did not reproduce a failure that the MAC causes. On overloaded cores the old form took 2.00 to 2.10 s in 3 runs of 30, which this change does not address. |
| `checkpoint_resets_connections.py`, `redis_pair.py` | The client sends 127 keepalives before it gives up. | **As strict** about resets and bytes. Under load the old form's client timed out with plain runc. The checkpoint and restore took 41 to 42 s with either runtime, so the old 30 s measured the emulator. Without the fix the client is still reset. |
| `quick_return_is_taken_for_crash.py`, `connect_during_a_restart_is_reset.py` | They run alone. | **As strict.** Their limits are the same. On overloaded cores the first failed in 5 runs of 6 and the second in its one run, each time only by its own check that the machine is too slow. |

## The checker's own changes

No other model has read these yet.

| Test | Change | What was run |
|---|---|---|
| `record/pair.py`, `full_share_of_files_resets_a_connection.py` | They wait as is described above. | Both pass with the agent paused for 1 s or more, and passed 8 runs each on overloaded cores. |
| `checkpoint_resets_connections.py` | A client that has ended by the end of the checkpoint counts as the bug. | Without the fix, the script used to report a failed set-up. It now exits with 1, and it passes with the fix. |
| `uwsgi_reload_on_busy_cores_truncates_downloads.sh` | It is new, and is marked as open now and then. | Its first run showed the bug, with 13 responses cut off against 3 on plain TCP. |

## A check of those changes, and of two later ones

Another model, which wrote none of them, read the first two rows above and two later changes. **None loosens what its test checks, but one disabled another script, and one failed the lint. Both have been put right.**

| Test | Change | Finding |
|---|---|---|
| `record/pair.py` | It makes exactly 300 exchanges, and fails if none of the last 50 uses rings. | **As strict, but it disabled a script.** It renamed `await_rings`, which `error_queue_cuts_waitall_short.py` still imported. Python then exits with 1, which passed for that script's open bug. The script now waits for rings in the direction that it reads. In that form it showed the bug in 50 runs of 50 before the fix, and its control and plain TCP pass. |
| `full_share_of_files_resets_a_connection.py` | It makes exactly 40 exchanges, with pauses. | **As strict.** The count is the original one, and the check of rings and the verdict are the same. The agent may be up to 5 s late, which is not what the script judges. It passes. |
| `checkpoint_resets_connections.py` | A client that has ended counts as the bug. | **As strict.** The new branch can only fail, where the script failed before in another way. This change was read and not run. |
| Four scripts that copy or delete a running agent's folder | They try again if the copy or removal meets one of the agent's writes. | **As strict.** Only the set-up is repeated, within a time limit, and it fails if no try succeeds. The removal still requires the original folder to be gone. The verdicts are the same, and all four pass. |
| Five readers of `/proc/self/mounts` | They replace bytes that are not UTF-8. | **As strict.** The names that they look for are ASCII. Beside such a mount the old form of `box.py` raised an error, and the new one works. One line was too long for flake8, and has been split. |

A third model, which did not write it, read the change to `containers/stop_leaves_a_process_behind.py` without running it, and found it **as strict**: one stop with the closer held up for a second
replaces ten stops that left the race to chance, the checks for an admitted VM and for a killed process are the same, and the stop must now also end within 20 s.

Another model, which did not write it, checked the wait for the FIN's ACK in `Ending.OfAHalfClosedReaderFailsTheSecondWrite`, and found it **as strict, and no loosening**.
The old case was wrong: in a C program on plain TCP, the second write succeeded in 34 of 15,000 tries without the wait and in none of 15,000 with it.
The checks are the same and the writes still follow the kill at once, so by a reading of the code before the fix, which was not run, the case would still show its bug and hides no fault of the product.
