# A copy of a libc's code landed in another stub

**Found by.** A model, from the code of [a like bug](copied_code_beside_threads_lands_in_another_stub.md), whose entry has the cause and the fix.

**How it showed.** A copy of a `read` routine wrote, in a library that makes its own calls as a libc does.

**Test.** `tests/bugs/loader/copy_of_libcs_code_lands_in_another_stub.sh`
