# A reader keeps a recalled byte until its own kernel has it

Ring bytes count as arrived: `SIOCOUTQ` leaves them out, and a peek shows them. A recall put them back on the network, where [a reset](bugs/reset_drops_recalled_bytes.md) or [a crash](bugs/crash_drops_recalled_bytes.md) could still take them.
We had patched three such cases one by one, each by foreseeing the reset. Testers then found six more.

## The rule

The reader frees a frozen ring by its own count of received bytes. If its socket closes first, it reads the kernel's queue and then the rest of the ring. `src/guest/socket/recalled.hpp` has the states.
The model had the same early free as the code, and so had never complained. With closes that reset, crashes and a promise about ring bytes added, it finds the old design at once.

## No byte may come twice

The count must be the one that the recall began with. A restore, a disconnect and a refill each start it again, and each leaves a sign: a new cookie, no peer's name, or the mark of the socket's old name.
Behind any of them the ring stays frozen, and a read that would skip its bytes fails. The same goes for a socket that has been given TLS keys since.

A refill drops the kernel's queue, which by then holds the first of the recalled bytes, and a peek must show both parts. So the ring takes those back, by one call that empties the queue. To subtract `FIONREAD` would repeat whatever another holder read meanwhile.

## What we did not do

| Option | Why not |
|---|---|
| Count ring bytes in `SIOCOUTQ` | It helps only programs that ask, and no crash |
| Read frozen bytes at once, and drop them as they come | Another holder of the socket could read them again |
| Keep the mark for ring bytes until all have arrived | An idle parent would leave it there, and each later child would wait half a second |
| Free the records piece by piece as they arrive | It would save a stalled reader one window of memory, and needs a second position in the ring |

## What it costs

Nothing for a message on a ring, and no system call for a spill. A reader that stalls with more than its receive window unread keeps its slot and those bytes in the pool, even across a migration, until it reads or closes.

A child that is already reading when the reset comes gets only what the kernel has, and then the error.
