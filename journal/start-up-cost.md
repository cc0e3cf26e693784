# The cost of a start, a fork and an exec

Every program that makes a thread or a TCP socket is now rewritten ([one-front-end.md](one-front-end.md)). The aim was 1 ms for a start. Times are medians of
300 to 1,500 alternating starts of a small C program, on KVM guests with AMD EPYC, where that start takes 0.9 to 1.2 ms and a page fault 4 to 8 µs.

| Added to a start | No socket | One TCP socket |
|---|---|---|
| An empty preloaded library | 0.05 ms | |
| Release 0.2.0 | 0.2 ms | 0.4 ms |
| Rewriting, with the search each time | 0.15 ms | 4.6 ms |
| **With saved lists of sites** | **0.15 ms** | **0.7 to 1.0 ms** |
| The same, with runs of pages made private by one `madvise`. Not kept | | no change |
| The same, with fewer segments in the library. Not kept | no change | |

What is left is mostly page faults: 47 pages of libc and its linker become private, and the stubs take 10. We expected `MADV_POPULATE_WRITE` to save the
exceptions. The time is in allocating, copying and freeing the pages.

A saved list is trusted only if root or the user wrote it, and is checked against the bytes at its sites. raw-front-end.md had rejected a cache for want
of a place that every user can trust. There need be none: root's lists serve all, and each other user has a folder.

Mapping a patched copy of libc from the cache would share those pages too. It was not built, since profilers and debuggers would then see another file.

## A server that executes a program for each connection

Its child inherits a socket, and so was rewritten at load: 188 page faults for a connection against plain TCP's 70, and 1.83 ms against 0.82. A short
connection never gets a ring, so all of that was waste.

| Option | Verdict |
|---|---|
| Never take an inherited socket that has no unread bytes | sshd and inetd's long sessions would lose their rings |
| Let the parent learn whether connections are long | It never sees the child's traffic |
| Put rewriting off in every process with one thread, until it has traffic | It would help forking servers too. But each long-lived worker would then rewrite its own copy, and every socket would need the agent's search for other holders |
| **Put it off in such a child alone, until it has made 64 reads or writes** | 99 faults. It costs every `read` and `write` one more jump |

Until then the socket is marked as outside Nearwire, so the agent searches for other holders before it pairs it. A `fork` or `sendmsg` ends the wait at once.

## A fork

A fork and exit with one connection take 320 µs against 204, with 32 faults in the child against 18. A profile has no single cause. A sixth of the
difference is copying the page tables of libc's code, which has private pages now. A tenth is copying a descriptor table that the guest's own descriptors
have made long. The rest is faults: four on the library's code, and ten on its data.

Sorting the variables by alignment put the small ones on the same pages, and took the child from 35 faults to 29. That did not show above the noise.

## Result

`nearwire bench short`, on 8 quiet cores, in requests for each CPU-second to plain TCP's. Each series has three rounds. The aim was 0.98, and both rows miss it.

| Server | Rewriting at load | Put off in the child | And with sorted variables |
|---|---|---|---|
| Forks for each connection | 0.81 | 0.80 (0.76 to 0.84) | 0.80 (0.71 to 0.87) |
| Executes a program for each | 0.70 | 0.88 (0.84 to 0.96) | 0.83 (0.74 to 0.90) |

Loading even an empty library adds 5% to a small program's start, so the second cannot reach it. The first could only come near TCP if the parent were never rewritten, which is the third option above.
