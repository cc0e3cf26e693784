# A command that `pidfd_spawn` ran lacked the library

**Found by.** A model, which read it in the code.

**How it showed.** In a program with no thread or socket, a command that was started by `pidfd_spawn` or `pidfd_spawnp` ran outside Nearwire.

**Cause.** Those functions of glibc 2.39 execute by a call inside libc, which was not redirected yet.

**Fix.** If libc has them, and the program or a library that it starts with imports one, the redirection begins at once. A library that is loaded later is missed.
We first exported them as triggers. A weak reference then found them with an older libc too, and its program could start no command.

**Test.** `tests/bugs/loader/pidfd_spawns_command_lacks_library.sh`. Debian 12 has glibc 2.36, so a small library stands in for the two functions. The real ones have not been run.
