# One pool for calls that may stall

Release 0.4.0 had four ways to run such a call: `Errands`, the hand-backs' queues, a sweeping thread for each VM, and a new thread for
each `try_without_stalling`. A helper thread for `sock_diag` and a writer for each disk came on top. Each had its own idea of when to
start a thread, and of what to do if that failed. A host of 250 VMs had over 250 threads asleep.

Now there is `base::JobQueue`. A queue owns no thread. It borrows one from a pool while it has jobs, and more only if it is stuck or has asked for that.

## Options

| Option | What became of it |
|---|---|
| `asio::thread_pool` with a strand for each VM | Not built. Its size is fixed, and a VM can keep a thread for ever, so enough stuck VMs would stop the rest |
| Keep `Errands`, whose timer for stuck queues ran on the loop | The fleet's threads and the hand-backs have no loop. Recovery had to stand in for that timer while the loop was not running |
| The caller starts a thread when none is idle | A new thread inherits its maker's network namespace, niceness and signal mask. A caller that was visiting a VM would leave a thread there for good |
| **One keeper starts every thread** | Chosen. It also looks for stuck queues, and tries again when the system refuses a thread, so no caller handles that error |

The cost is one more wake-up when no thread is idle, and one mutex for all queues, which no profile of the agent has shown.
`try_without_stalling` keeps its name, and is a job that the caller waits for until its thread has slept for 100 ms.
