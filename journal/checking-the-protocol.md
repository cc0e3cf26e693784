# Checking the protocol: a model, a simulation and fuzzers

## The problem

The faults that matter need a process to stop between two particular instructions while a VM migrates. Ten
thousand real migrations are unlikely to land there once. A model can try every such point but is not the code, and
a simulation runs the code but cannot try every schedule. So there are both.

## Choices

**No wait has a timeout.** The real guest's futex sleeps end after 500 ms, which turns a lost wake-up into a rare
stall that no test would notice. Without timeouts it is a deadlock, which both tools report.

**The simulation bounds deviations, not depth.** It replays every schedule that departs from "run until you block"
at most N times. One departure freezes a party at any access to shared memory, kills it, or makes it use TCP.

| N | Schedules | Time on one core | Planted bugs found, of 9 |
|---|---|---|---|
| 2 | 53,000 | 1 s | 7 |
| 3 | 2,550,000 | 32-47 s, on a busy machine | 9 |

The two that need three are a chunk freed while it is read, and a chunk taken without a compare-and-swap. So CI
runs three.

**Parted memory is swapped, not remapped.** The real code keeps pointers into the channel, so after a migration
both sides need different memory at one address. Only one party runs at a time, so the simulation exchanges the
40 KiB in use when it switches sides. Remapping would cost two system calls and page faults for each schedule.

**Bugs are planted in the real text.** The test copies `src/channel`, replaces one expression and builds that. The
product has no test-only branches, and the test fails if the expression has gone.

## What they found

- The model found a lost wake-up in the agent. It woke a ring's sleeper only if the `sleeping` flag was set. A writer
  clears that flag and then calls the futex; frozen in between and migrated, it wakes its own copy of the memory,
  and the agent has already passed the reader over. The agent now wakes unconditionally, and the old behaviour is one
  of the model's planted bugs.
- The first "missing seal check" to be planted was found in the very first schedule, by a deadlock at close, which
  proved nothing about migration. It was replaced by one that only the writer's commit ignores.
- A planted bug in the model, a spill to TCP that wakes nobody, went unseen: the writer's close always woke the
  reader in the end. The model's writer may now wait for its reader first.
- AddressSanitizer, under the control protocol's fuzzer, showed Asio allocating with `aligned_alloc` in some files
  and `operator new` in others, by the order of their includes, and freeing across them. With glibc that happens to
  work.
- The mock guest that scribbles on a channel changed its layout version, after which the lab refused to migrate
  its VM. The version now comes from the memfd's name, which no guest can change.
- The simulation and the other three fuzzers found no fault in the product.

## What they leave out

The model and the simulation assume sequentially consistent memory, which is what `channel::Atomic` asks for in all
but one store; ThreadSanitizer checks that the records are ordered by it. Both follow the guest's order of calls by
hand, as the guest itself makes system calls. Fork, hand-back and linger are left to the differential suite.
