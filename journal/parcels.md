# Unread bytes across exec and descriptor passing

**This design has been replaced** by [the recall](recall.md).

## The problem

Every `exec` or `SCM_RIGHTS` of a socket with unread ring bytes needed a [hand-back](hand-back.md): 4 ms or more, a running agent, and
nftables in the VM. With no agent the call waited for two minutes. Yet the next holder nearly always runs under Nearwire too.

## Options

| Option | Verdict |
|---|---|
| Take the channel through `exec` | The next program could read the other connections in it |
| Name the bytes in the environment | Changes what the program sees, and a shell passes the name on after the bytes are read |
| Lock a byte of the socket while it is in transit, and let the receiver ask the sender | A broker outside Nearwire may sit between them, and the sender may have exited |
| **Copy the bytes to a memfd, and name it in a lock on the socket** | Needs no agent and no living sender |

## What is done

The memfd is a *parcel*. Its bytes never change, so each holder keeps a private copy. How many are unread is the length of an `fcntl`
lock on the kernel's socket. Holders thus need no shared memory, and a death leaves nothing locked.

**At exec** the guest checks that the next program will have a guest, by its environment and its file. If so, the socket
gets a lock that names the parcel's descriptor. If not, the bytes are handed back. A missing file is found out first, since `execvp`
tries each folder of `PATH`, and the first version handed back for each miss.

**At passing** the sender cannot know the receiver. So it hands back if an agent answers within a second. Otherwise, if the Unix socket's
other end runs under Nearwire, it sends a wrapper: a Unix socket whose queue holds the TCP socket and its parcel. A guest unwraps it. Any
other receiver gets `ECONNRESET` from its first read, and never a stream with a gap.

**`pidfd_getfd`** no longer needs its holder to make a call. The taker asks the agent, which freezes the ring and copies the bytes out.
That became possible because the read position is now in the channel, where a [child](rings-outlive-a-child.md) needs it.

While saved bytes are unread, the kernel's socket has reset-on-close. A holder that dies on them resets the connection, as on TCP.

## What went wrong

- The next program looked for its sockets in the first 256 descriptors. A shell moves them higher. It now looks at blocks of 1,024, and
  goes on for as long as a block has a socket. A socket beyond that is handed back.
- An heir with `RLIMIT_FSIZE` of 0 could have no session, and so could not ask for the bytes. That request now needs none.

## A bequest only with a parcel

At first every socket that went through `exec` got a lock with the heir's process id, parcel or not. A profile of a server that executes a program for
each connection showed some thirty system calls before each `exec`, all to learn whether the next program would have a guest. Asking why a socket with no
unread bytes needed that answer led to two faults.

- A program that never used the socket never removed its lock. After 50 spawns of `true` the socket had 52 locks.
- Once process ids had wrapped, a child took such a lock for its own, believed the socket dealt with, and made no parcel. The next program missed the ring's bytes.

A socket with nothing to carry now goes on as one outside Nearwire, and the next guest knows it by the mark that vouches for its byte counts. A parcel names
its socket, so a lock left by a killed process cannot mislead. The server went from 0.82 (0.79 to 0.82) of TCP's requests per CPU-second to 0.83 (0.82 to 0.86),
in five rounds of `nearwire bench short --turns 10` on 8 cores. The rest is the loading of the library and the `fork` of a rewritten parent.
The search of 2,048 descriptor numbers at the start is 1%. One `select` could skip most of it, but a seccomp filter that allows `poll` may kill for that.

## Left as it is

An agent that is stopped in order does not hand back for its guests first. It would have to rebuild a socket under a reader that may be
running. So with no agent, `exec` of a program outside Nearwire waits 5 s, and then that socket fails with `ECONNRESET`.
