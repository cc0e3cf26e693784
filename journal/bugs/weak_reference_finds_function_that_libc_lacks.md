# A weak reference found a function that libc lacks

**Found by.** A model, as a tester.

**How it showed.** A musl program declared `execveat` and `pidfd_getfd` weak, and would have made the system calls itself. It found the library's triggers instead, and got `ENOSYS`.

**Cause.** The library exports them with any libc, and had nothing to go on to.

**Fix.** These two make their system calls through libc's `syscall` then. They cannot be left out, as [`pidfd_spawn`](pidfd_spawns_command_lacks_library.md) was, since the guest must start before either.
By the code, a weak reference still finds triggers that are no system calls: `dlmopen` with musl, and those of libpthread, libdl and librt in a program that does not link them, before glibc 2.34.

**Test.** `tests/bugs/loader/weak_reference_finds_function_that_libc_lacks.sh`
