# A command that `pidfd_spawn` ran lacked the library

**Found by.** A model, which read it in the code.

**How it showed.** In a program with no thread or socket, a command that was started by `pidfd_spawn` or `pidfd_spawnp` ran outside Nearwire.

**Cause.** Those functions of glibc 2.39 execute by a call inside libc, which was not redirected yet.

**Fix.** They are triggers, as `posix_spawn` is. With an older libc, a weak reference now finds the trigger, which returns `ENOSYS`. glibc gives that answer on an old kernel.

**Test.** `tests/bugs/loader/pidfd_spawns_command_lacks_library.sh`. Debian 12 has glibc 2.36, so a small library stands in for the two functions. The real ones have not been run.
