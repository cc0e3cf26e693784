# Where the guest keeps its own descriptors

## The problem

The guest has a few descriptors of its own. In 0.2.0 it put them near the hard limit, by raising the soft limit for a moment. That could undo
another thread's `setrlimit`. Under a soft limit equal to the hard one, the program ran out of descriptors sooner than on TCP. And each
`fork` copies the kernel's table up to the highest open descriptor.

Medians of 601 of `fork` and the child's exit, on one core of a busy machine:

| Highest descriptor | none | 1,000 | 2,000 | 4,000 | 8,000 | 19,000 |
|---|---|---|---|---|---|---|
| The parent has it | 169 µs | 169 µs | 172 µs | 181 µs | 196 µs | 247 µs |
| The child opens it | 168 µs | 175 µs | 174 µs | 178 µs | 178 µs | 191 µs |

## Options

| Option | Verdict |
|---|---|
| The lowest free numbers | Programs expect the numbers that they would get on TCP |
| Near the hard limit | 78 µs on each fork at 19,000, and more at the usual 524,288 |
| Above the soft limit, from a helper task with limits of its own | A `clone` for each descriptor, which sandboxes forbid |
| **Just under 4,096, or four times the program's highest** | 12 µs on each fork |

## What is done

If the soft limit is 4,096 or less and the process has one thread, the descriptors go just above that limit, where they cost the program
nothing. With more threads the guest never sets a limit. It takes numbers below it, and when a call of the program's fails with `EMFILE`, it
gives them up and makes the call again.

## Giving way

**Wrong guess:** that a skipped number harms nobody. [Redis sizes a table](bugs/redis_ignores_clients_under_maxclients.md) by the numbers that it expects.

| Option | Verdict |
|---|---|
| Move each descriptor up | Other threads sleep on them, and epoll sets know them by number |
| Give them up only where the limit leaves room higher up | Redis would still fail under a limit of 10,240 |
| **Give them up whenever the program comes within 32 numbers** | Chosen. The next ones lie four times as high, or just under the limit |

It costs a growing process its rings for a moment, at about 3,500 descriptors and at each fourfold of that: nine busy connections sent 200 to 350 segments
each time. A process that has come within 672 of its limit, or an eighth of a small one, stays on TCP until it has fewer. That does not apply to
descriptors above the limit.

## The lowest number

The kernel makes every descriptor at the lowest free number, so the guest's are there for a moment. That broke a thread that closed
descriptor 2 and opened its log. Renumbering the program's descriptor afterwards would drop its locks on the file. One lock around both
would be held through an `open` that sleeps. So the guest waits up to 1 s for the program's calls while 0, 1 or 2 is closed, and 1 ms otherwise. The program
waits for the guest's few microseconds.

## Left as it is

A thread that is asleep in the guest may keep one descriptor until it
wakes. Two more faults were fixed later: [a raised limit](bugs/raised_limit_skips_descriptor_numbers.md), and [numbers above 2](bugs/guest_holds_lowest_number_for_a_moment.md).
