# A uprobe on `read` killed the program

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** On Linux 6.1 Redis died of SIGTRAP. On 7.3 the probe was never hit.

**Cause.** The room began at the function's first byte. A uprobe runs that instruction as it is in the file, and puts its first byte back
when it is removed. By reading, on the 39 functions that begin with the call's number a probe would have led round the guest.

**Fix.** No room holds an instruction that a symbol, a stored address, a `lea` or a `call` names. That covers those 39 too. `read` then has
only two bytes of room, which take a short jump to padding. See [the entry on safe sites](../safe-sites.md). A probe in the middle of a
function can still lie in a room.

**Test.** `tests/bugs/loader/uprobe_on_libc_kills_program.sh`, and `Sites.LeaveAFunctionsFirstInstructionInPlace`.
