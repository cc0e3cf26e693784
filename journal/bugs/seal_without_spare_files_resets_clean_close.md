# A seal with few spare files turned clean closes into resets

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** An agent near its limit of open files sealed a channel with 440 unread requests. After the migration some clients read
`ECONNRESET` in place of a clean end.

**Cause.** The agent borrowed all of a channel's sockets at once, to be able to promise reset-on-close, and ran out of descriptors.

**Fix.** The promise is gone, and it borrows one socket at a time.

**Test.** `tests/bugs/isolation/seal_without_spare_files_resets_clean_close.py`.
