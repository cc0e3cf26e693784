# An audit of every way of sleeping

Release 0.3.0 had one untraced hang: in chaos seed 70007 a blocked reader slept for 7.5 s with bytes in its kernel queue, until a seal.
A model that wrote none of this code read each way of sleeping against each event that must end it.

## The sleeper of seed 70007

That run was of b935e89. Its agent sealed a channel by clearing each ring's request to be woken, and paged the processes afterwards. A
reader that has slept for over 4 ms can be the lookout, which only a bell wakes. If the page was lost, the peer found no request, wrote over
TCP and woke nobody, until the next seal paged the process. That is the symptom exactly. The page is lost if the agent is killed between the
two steps or lacks the bell, and that soak kills agents.

[The fix](a-sleeper-without-a-bell.md) came two hours after that commit, for another failure, and nobody connected the two. The hang has not
been seen since. The run's record does not say whether an agent died just then, so this is the likely cause and no proof.

## What the audit found

| Sleep | Finding |
|---|---|
| On a ring's futex | [A second sleeper could restore the value](bugs/second_sleeper_restores_futex.md). Fixed |
| As the lookout, and its hand-over | Nothing |
| In `poll` or epoll with the ring shut | We read the count of such waiters and saw nothing. A tester then found that [a fork corrupts it](bugs/forking_servers_child_hangs.md). Fixed |
| In a write that needs a wider buffer | [The request could be lost](bugs/widening_is_lost_while_agent_is_away.md). Fixed |
| In `accept` | [It waited before `EMFILE`](bugs/blocking_accept_waits_before_emfile.md). Fixed |
| On an epoll set whose private descriptor is given up | We saw only a `poll` that was 1 s late. A tester found [a hang](bugs/epoll_sleeper_is_deaf_after_emfile.md). Both are fixed |
| In `MSG_PEEK` with `MSG_WAITALL`, with a descriptor limit of 0 | `select` cannot show a local `shutdown`, so that goes unheard. Read only, and left |

We weighed having the ear report the kernel's bytes too, which would end this kind of hang whatever its cause. It would wake the lookout for
every spilled segment, and hide the next lost wake-up from the tests.

## The stress

`threads.parked` has 8 or 1,000 blocking threads at each end, with pauses on both sides of 4 ms and a message that spills now and then.
Nothing else wakes them. It also demands that every connection returns to rings in both directions after each round of migrations and
agent kills.

It found nothing. On three cores it also missed the lookout's old lost wake-up when we put that back, as an earlier test had. So
`StoppedLookout.LeavesItsSuccessorAbleToWake` runs a leaving lookout one instruction at a time, with a message to its successor after
each. That fails on the old fault in both families.

## Connections that stay on TCP

We read each way in which a socket leaves rings, and looked for one with no way back. A stream that never lets its reader catch up stays on
TCP by design, and so does one whose pool cannot grow. Testers found two real faults: the count above, and
[a count of bytes that a dropped segment put out](bugs/dropped_packet_ends_rings_for_good.md). The second fits an end that stayed wholly on TCP
after a queue. Neither can be tied to the soak's breaches of `rings-used`, whose records are gone.

## The other leads of release 0.3.0

| Lead | Outcome |
|---|---|
| io_urings share an inode; a long write swallows `EHOSTUNREACH`; a send with a time stamp is split; a whole-file unlock removes marks; a uprobe or a file with no section headers; the guest's mappings in a hole | Each was fixed, and has an entry in `bugs` |
| A transparent proxy, routing domains or a REDIRECT crosses connections | [Ended by the proof of a pair](proving-a-pair.md), with a test for each |
| A taker in another VM is missed | [Refuted](bugs/taker_in_another_vm_gets_ring_bytes.md) |
| `shutdown` races a killed holder's hand-back | It goes through the same gate as [a write](bugs/holder_writes_during_orphaned_hand_back.md). Read only |
| A failed `begin_kernel_wait` is ignored | [Fixed](bugs/sleeper-deaf-to-an-armed-ring.md). Both callers look at the ring again afterwards |
| A one-shot fires again; `poll` gives `POLLNVAL`; a splice waits on a pipe with no reader; writes to a half-closed reader that died | Each was fixed, and has a test |
| `IP_MTU` gives `ENOTCONN` | [Fixed](bugs/ip_mtu_fails_after_ip_tos.md) |

## What the generated sequences cannot do

Each step must have one right answer, so they have [few races](differential-testing.md). The `Stopped`
cases put a race at a chosen system call. A fixed seed has a price: fresh ones found [a false end of file](bugs/handed_back_reset_is_swallowed.md)
within four minutes. With that fixed, 175,000 more had no difference.

Of the differential tests that 0.3.0 made less strict, the check that a stopped reader leaves room at once is back, since the hold has gone.
The extra edge is still allowed, and so are 10 s for news, which busy cores need.
