# A program that turned on Syscall User Dispatch was killed

**Found by.** A model, as a tester.

**How it showed.** It had exempted libc's code, as emulators do, and died of `SIGSYS` at its first `socket`.

**Cause.** The guest's own calls lie outside that range, and it stood aside only for seccomp.

**Fix.** That `prctl` counts as a filter too, so the process stays on TCP. One that [has already made a socket](late_user_dispatch_kills_program.md) may still die.

**Test.** `tests/bugs/sandboxes/user_dispatch_kills_program.sh`
