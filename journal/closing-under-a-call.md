# Another thread closes a descriptor under a call

## The problem

The kernel looks a descriptor up once, and keeps the file until the call returns. The guest makes one call as several,
each by number. Once the call has waited, another thread may rightly close that number and open another file. A read then
took a stranger's bytes, a write hung, and `sendfile` sent the wrong file.

## Options

| Option | Outcome |
|---|---|
| A private duplicate for each call | Not built. Closing it drops the process's POSIX locks on the file, the program's own among them |
| Keep the number taken until the call ends | Not built. The next `open` would skip the lowest number, and `dup2` onto it would fail |
| **Use the number only where a close cannot come between** | Chosen |

## What we chose

- A read that has waited sleeps in `poll`, which does no harm on the wrong file, and reads only within its turn. A close
  gives the call a private copy, and waits for the turn before it frees the number.
- A write that has to wait shuts its incoming ring, and sleeps in the kernel in one call.
- A thread that waits in `poll` for one of these looks again each second, in case its number has been reused.

## What it costs, and what is left

While a write is blocked, the other direction uses TCP. A freeze or a `SIGSTOP` cuts such a write short, as on TCP.

A socket with unread ring bytes may not sleep in the kernel. So there a `sendfile` or a `splice` checks its file's inode
at each step, and returns short or gives `EBADF` if another thread has closed that.
