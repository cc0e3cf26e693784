# `int $0x80` read past ring bytes

**Found by.** A model, while looking for more [calls that reach the kernel unseen](../unseen-calls.md).

**How it showed.** A 64-bit program read its socket by the 32-bit way into the kernel. It skipped 1,000 bytes and gave a clean end of file, as under 0.3.0.

**Cause.** The search looked only for `syscall`.

**Fix.** It now finds that instruction too, and such a program stays on TCP. Of 4,471 programs and libraries, with 6,177 occurrences of the two bytes,
only CRIU has it. Saved lists have a new format number.

**Test.** `tests/bugs/loader/legacy_call_skips_ring_bytes.sh`
