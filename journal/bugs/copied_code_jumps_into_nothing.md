# A copy of patched code jumps into nothing

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A program copied a function that has a `syscall` to other memory, ran the copy, and died.

**Cause.** The room holds a relative jump, which is right at only one address.

**Not fixed.** Five bytes hold no other jump, and nothing shows beforehand that code will be copied. The copy is a plain load from memory,
which the guest does not see. Undoing every patch when executable memory is mapped is not safe while other threads run. The manual names the
limit.

**Test.** `tests/bugs/programs/copied_code_jumps_into_nothing.sh` is expected to fail.
