# A filter that kills for the trial

## The problem

Nearwire learnt whether an inherited seccomp filter kills by trying its calls in a child. A filter that kills for `clone` then killed
the program. We wrote a test for the whole kind: a filter that allows only the calls which the program makes without Nearwire, taken from
`strace`. It showed that `clone` was not the only one. The guest's start had called `clock_gettime`, `poll`, `fstat` and `fcntl` in every
process, before any trial.

A harmless filter and a deadly one look the same from inside. So either something outside tells, or rings are lost under every filter.

## Options

| Option | Verdict |
|---|---|
| Stack a filter of our own | The harshest action of all filters wins |
| Try in a thread | `SECCOMP_RET_KILL_PROCESS` ends every thread |
| The agent reads the filter with `PTRACE_SECCOMP_GET_FILTER` | Asking it takes calls that may kill. It would also have to stop the guest, and have no filter itself |
| Take a parent with the same filters as proof that `clone` works | Shells and Python start children with `vfork`, and `posix_spawn` with `clone3` |
| Stay on TCP under every filter | Safe, and it takes every container and most hardened units off rings |
| **Whoever can read the filter's source tells the guest** | Chosen. The drop-in asks systemd, and the runtime wrappers read the profile |

The answer travels in `NEARWIRE_SECCOMP_TRIAL`. A variable is inherited, and a descendant may add a filter. So the first program overwrites
`yes` with the number of filters that it has, and the assurance holds only at that number.

Containers that are started without the wrappers had rings in 0.2.0, and must keep them. A filter that the container's first process has too is
therefore taken to allow the trial, unless the variable says `no`. **That is an assumption**, true of Docker's and Podman's own profiles. A custom profile
that kills for one of the nine calls, in a container started without a wrapper, still kills a program that has not been told.

## What it costs

Every start now reads `/proc/self/status`, since `prctl(PR_GET_SECCOMP)` is itself an untried call. That is about 27,000 instructions. A program under a
harmless filter from any other source, such as bubblewrap without a namespace of processes, now stays on TCP until the variable is set.

## Reference: inherited filters

These are the present rules in full. The manual has the common cases.

A process cannot read its own filter, so Nearwire tries its calls in a child. It does that only if it has reason to think that the
filter allows `clone`, `wait4`, `poll`, `fstat`, `fcntl`, `getpid`, `getppid`, `clock_gettime` and `rt_sigprocmask`.
The child tries a wake-up on each descriptor below 4,736, and other calls and numbers by sample.

| The filter comes from | What Nearwire does |
|---|---|
| A systemd unit with the drop-in, or a container under `nearwire-runc` or `nearwire-crun` | It reads the unit or the profile |
| Anything else, such as a container without those runtimes | It stays on TCP, unless `NEARWIRE_SECCOMP_TRIAL=yes`. That is safe under the engines' own profiles |

A process under a filter that nobody has vouched for takes the library out of its children's `LD_PRELOAD`. It leaves it in for a child that it gives
`NEARWIRE_SECCOMP_TRIAL=yes`, unless it has changed its root. Further down, use `env NEARWIRE_SECCOMP_TRIAL=yes nearwire run -- PROGRAM`.
