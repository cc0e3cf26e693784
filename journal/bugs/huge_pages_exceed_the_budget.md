# Huge pages took shared memory past the budget

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** With `shmem_enabled=always`, 60 processes took over 120 MiB under a budget of 16 MiB.

**Cause.** The first touch of a channel or a mailbox gave it a page of 2 MiB, and the budget counts pages of 4 KiB.

**Fix.** The agent and the guest mark each shared mapping `MADV_NOHUGEPAGE`. The same run now takes 1 MiB. It costs one system call for each mapping.

**Test.** `tests/bugs/memory/huge_pages_exceed_the_budget.py`
