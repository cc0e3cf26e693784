# A server that forks for each connection

## The problem

Such a server served 0.75 to 0.86 of plain TCP's requests for each CPU-second, on different days and machines. The aim was 0.98. Its connections are too short for
rings, so all of the loss is the price of a rewritten process. [Fewer page faults in the child](the-last-few-percent.md) had not moved the figure.

A profile showed twice TCP's time in `copy_page_range`. The kernel leaves a file's pages for the child to fault in, unless their mapping has private copies too. Rewriting
gives libc's code some 40 private pages, and its faults map nearly all 300 others. So each `fork` copied, and each exit freed, all of those entries.

## Options

| Option | Verdict |
|---|---|
| Leave the parent unrewritten | Not built. It alone could reach 0.98. [The cost of a start](start-up-cost.md) tells what it would cost every prefork server |
| Drop the pages between the redirected sites | Not built. A debugger's breakpoint or another tool's patch in one of them would go too |
| Drop the pages that `/proc/self/pagemap` shows to be the file's own, just after rewriting | 0.84 (0.78 to 0.94) against 0.80 (0.72 to 0.88). But every program would pay for it as it starts, and fault many of them in again |
| **The same, once, at a process's eighth `fork`** | 0.84 (0.81 to 0.89) against 0.79 (0.73 to 0.86) |

Each comparison is the median and range of seven rounds of `nearwire bench short --only "that forks" --turns 10`, with both builds in one run, on a KVM guest with 8 AMD EPYC cores.
The parent then has 250 KiB of libc's 1,370 KiB of code in its page tables. Eight is an estimate of where the drop has paid for itself, and was not tuned.

A process with several threads is left alone, since another thread could change a page between the look and the drop.

## What is left

The aim is still missed. The child takes about ten more page faults than on TCP and the parent three. Each `fork` also copies about a dozen more mappings, and the two make six more system calls.
