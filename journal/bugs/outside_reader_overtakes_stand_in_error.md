# A reader outside Nearwire can overtake the error that a write puts back

This bug is open.

**Found by.** A model, as what was left of [its fix](write_under_way_hides_reset_from_outside_reader.md).

**How it shows.** A reset falls in the microsecond before a step of a long write, and a holder outside Nearwire reads in the microseconds after that step.
It gets an end of file. The writer's next call gets the error. On TCP that call takes the error from such a reader too, so only a writer that makes
no further call can tell the difference.

**What the fix gained.** A program on plain TCP did nothing but such steps, and was reset 10,000 times for each row.

| Reader | Error put back | Resets that a step took | False ends of file |
|---|---|---|---|
| Blocked in `read` | No | 6,269 | 6,269 |
| Blocked in `read` | Yes | 5,684 | 17 |
| Reads later | No | 7,034 | 7,034 |
| Reads later | Yes | 6,874 | 0 |

**Why the rest has no fix.** It needs one call that sends and leaves the error alone. Linux's TCP takes the error in every send that has not yet
copied a byte, whatever its flags, and `splice`, `sendmmsg` and io_uring end in the same code.

| Other option | Why not |
|---|---|
| Finish the write in one call, begun before the `exec` | That call is safe only once it has copied a byte. The `exec` would wait for the peer to read, and the peer may be waiting for the next program |
| End the write short | Programs count on a blocking write being whole, and [lose bytes](hand_back_cuts_blocking_write_short.md) |
| A socket filter that drops resets during a step | It replaces the program's own, a killed writer leaves it there, and it stops no timeout |

**Attempt.** A write that has no later step cannot take the error late. So [we built](../alternatives/long-write-in-one-call.patch) the rule that a blocking write which its ring cannot take at once is the program's own call.
The script's reader then got the error. But every write that is larger than the ring's present limit went over TCP, and so that limit never grew: in `test_a_burst_after_a_rest_takes_the_ring`, rings carried 8 bytes of 480,040.
A write that finds the pool empty would still go in steps. It is not in the product.

**What plain TCP does.** A reset met a writer 100 times in each way. After a `sendall`, a second holder read an end of file every time. After a single
`send` that returned short, it read the error every time. So no reader can count on the error, since the writer's next call takes it. The difference that is left needs
a writer that ignores a short count, and is a matter of compatibility: the writer has had that count, and its next call gets the error.

**Test.** `tests/bugs/passing/outside_reader_overtakes_stand_in_error.py` has the writer that makes no further call, and is expected to fail. [Another script](writer_that_goes_on_takes_reset.md) has one that goes on.
