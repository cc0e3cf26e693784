# Starting before the program's own code

## The problem

Unread ring bytes go through `exec` in a [parcel](parcels.md), which the next program's guest opens as it starts. glibc runs a preloaded
library's constructor after those of the program's own libraries. One of them that read the socket through stdio or a `syscall` instruction got
later bytes first, with no error. One that closed all other descriptors closed the parcel. A review found this, and a ten-line library showed it.

## Options

| Option | Verdict |
|---|---|
| Start from the triggers on `read` and `recv` | Was in place. It misses stdio and raw calls |
| Hand the bytes back at every `exec` | Not built. It takes 4 ms and a running agent, which is what parcels are there to avoid |
| Start from an `ifunc` resolver, during relocation | Not built. musl has none, and glibc sets up thread storage only afterwards |
| Link with `-z initfirst` | A program under clang's ThreadSanitizer crashed. It also does nothing before glibc 2.34, where libpthread takes that one place |
| Export `__gmon_start__`, which every library's `_init` calls | It works on every glibc. It misses a program's `.preinit_array`, and libraries built with `-nostartfiles` |
| **Both, and call only libc's own functions** | `raw.early_readers` passes on glibc 2.17, 2.36 and 2.41, on musl, and under four sanitizer runtimes |

The crash came from the library's call to `dl_iterate_phdr`, which the sanitizer replaces and had not yet set up. The library now finds glibc in the
dynamic linker's own list, and takes that function and `getauxval` from its symbol table. It gets the environment from its constructor's
arguments, since `environ` is still null.

With `__gmon_start__` emptied, the case for glibc 2.17 fails and the other eight pass. musl needs neither measure: it runs a preloaded library first.

## What is left

An `ifunc` resolver or an `LD_AUDIT` module still runs earlier. So does a `.preinit_array` function beside a libpthread older than 2.34.
None of them may assume that libc is ready, and we know of none that reads a socket.
