# A checkpoint's second restore skipped or repeated ring bytes

**Found by.** A model, as an independent tester before release.

**How it showed.** podman checkpointed a container and restored it. It ran on, on rings, and the same file was later restored again. The reader got line 70 after line 47, with no error.
With the sender restored, it got line 52 after line 72. With plain runc the connection delivers nothing more.

**Cause.** Ring bytes move no sequence number, so the old image still fitted the partner's socket. `nearwire-runc` made only the images of `--leave-running` unfit.

**Fix.** A restored socket [moves on over TCP before it uses a ring](bare_criu_backup_repeats_ring_bytes.md). That entry says what remains.

**Test.** `tests/bugs/migration/second_restore_skips_ring_bytes.py`. The suite restores only the reader. With `sender`, the script passed in one run by hand.
