# Under the backstop, a generated `execve` or `splice` passed ring bytes

**Found by.** A model, while [trying to break the backstop](../breaking-maps-and-backstop.md).

**How it showed.** A program mapped writable and executable memory, and later wrote a `syscall` there. Without the hook it stayed on TCP, and every call was right. With it:

| The call | Result on Debian's 6.1 |
|---|---|
| `splice` from the socket, or `execve` of a program that reads it | A clean end of file in place of 1,000 bytes |
| `sendfile` into it, between two writes | The echo of the three never came |
| `poll` | It timed out beside an unread byte |
| `fork` | The child printed nothing, and the parent got its bytes |
| `read` with every signal blocked | `ECONNRESET` |

**Cause.** [The backstop](../backstop.md) let any code that cannot be searched keep its rings, and turns back only reads and writes.

**Fix.** Such memory keeps its rings only in PyPy, Ruby and single-file .NET programs. Any other process goes to TCP, as without the hook.
A hook on `execve` would have cured one row, and none sees `dup` or `poll`.

**Test.** `tests/bugs/loader/generated_exec_or_splice_skips_ring_bytes.sh`, on Debian's kernel.
