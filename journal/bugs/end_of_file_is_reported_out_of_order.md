# An end of file is reported after bytes that came later

**Found by.** A model, in tracing a failure of [Redis's own tests](../outside-suites-0.4.0.md). Release 0.3.0 has it too.

**How it showed.** A peer closed one connection, and then wrote to another. One epoll wait reported both, with the bytes first, in 394 of 400 rounds. The kernel has the end of file first.
No event was late or missing, and a thread that was already asleep got the kernel's order.

**Cause.** Ring bytes are listed by the time of their arrival. An end of file comes from the kernel with no such time, and is listed as it is found.

**Fix.** A close, a shutdown or an exit stamps its slot, in four bytes that were padding. A wait that hears of such a socket moves it ahead of the events whose news came later.
It only reorders what the wait returns anyway, so a false stamp cannot lose an event.

**Later.** That missed killed peers, small arrays and large batches. [The ready list now orders ends](../ends-on-the-ready-list.md).

**Test.** `tests/bugs/epoll/end_of_file_is_reported_out_of_order.py`.
