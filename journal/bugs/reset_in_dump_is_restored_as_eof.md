# A reset during a dump came back as an end of file

**Found by.** `lab chaos --criu`, with seed 3. A VM crashed 0.25 s before its partner's move began, and a program outside Nearwire then read three clean ends, one of them 31 bytes early.

**Cause.** CRIU saves no pending error. With no Nearwire at all, a socket that was reset before a dump by CRIU 4.2.1 read an end of file after the restore. Our agent made such resets, in a program that was frozen for its dump.

**Fix.** Once a dump is announced or noticed, the agent resets none of that VM's connections. It checks them all at the arrival.
Seed 4 then showed the same in a sleeper under Nearwire, whose peer had crashed seconds before the dump. So the guest also gives `ECONNRESET` for a restored socket that is closed and was never shut down.
Only a process that has once let go of its agent pays for that, with one system call at each end of file. An error that was read before the dump may come once more.

**What is left.** A reset that is unread at the dump still becomes an end of file, as without Nearwire, if the program never had a session. [A later fix](restore_confuses_reset_and_end.md) covers shared sockets.

**Tests.** `tests/bugs/migration/reset_in_dump_is_restored_as_eof.py`, and the sleeper in `tests/containers/moves.py`.
