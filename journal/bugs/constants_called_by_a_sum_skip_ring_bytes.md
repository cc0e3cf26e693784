# Constants that were called by a sum skipped ring bytes

**Found by.** A model, by reading the search. The script then read a clean end of file in place of 1,000 bytes.

**Cause.** A `syscall` among executable constants counted only if the file showed a way there.

**Fix.** Pages of constants that may hold one lose the right to run. The first fault there moves the process to TCP, and gives the right back.
One that shares a page with code keeps the process on TCP from the start.

TCP for every such file would have cost PostgreSQL its rings, by way of LLVM. A development machine had 206 files with constants in an executable segment.
Of those 22 got a fence, and none went to TCP.

**Test.** `tests/bugs/loader/constants_called_by_a_sum_skip_ring_bytes.sh`
