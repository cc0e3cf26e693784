# The search for generated calls died past a file's end

**Found by.** A model, as an independent tester of the fixes that followed release 0.3.0.

**How it showed.** A program that mapped a file of code with room to grow got SIGBUS at its first socket.

**Cause.** The fix for generated code read the whole mapping. Release 0.3.0 did not have this bug.

**Fix.** Each page is probed first. One that cannot be read keeps the process on TCP, since code may appear there later.

**Test.** `tests/bugs/loader/code_mapped_past_its_file_kills_program.sh`
