# A program with glibc before 2.16 could not make a socket or fork

**Found by.** A model, as a tester.

**How it showed.** In a container with glibc 2.12, as on CentOS 6, `socket`, `fork`, `system` and `execl` gave `ENOSYS`. So they did with any glibc behind a shim that fakes `gnu_get_libc_version`.

**Cause.** The library found the functions that it hides only if libc had `getauxval`, which that search does not need. And it took the first object with `gnu_get_libc_version` for glibc.

**Fix.** Only the guest's start asks for `getauxval`, so such a program stays on TCP. glibc is the object that also has `dl_iterate_phdr`.
By the code, `execvp` still fails before glibc 2.11, which lacks `execvpe`. We have not run one so old.

**Test.** `tests/bugs/loader/old_glibc_gets_enosys_for_sockets_and_forks.py`
