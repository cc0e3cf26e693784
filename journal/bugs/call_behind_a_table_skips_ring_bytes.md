# A `syscall` behind a table was taken for data

**Found by.** A model, as an independent tester of the fixes that followed release 0.3.0.

**How it showed.** A hand-written `read` that followed eight constants was not redirected, and its process kept its rings.

**Cause.** Five odd instructions among the last 32 mean data, unless the call's number is known and not 0, which is `read`'s.

**Fix.** Among odd instructions, the search also decodes from each of the 64 bytes before. If one sets `rax` and plain instructions lead
from there to the call, the site is doubtful, and the process stays on TCP.

**Test.** `tests/bugs/loader/call_behind_a_table_skips_ring_bytes.sh`
