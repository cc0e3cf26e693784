# A second sleeper could cost a reader its wake-up

**Found by.** A model, in an audit of every way of sleeping.

**How it showed.** A reader was stopped just before its futex call, beside threads that polled the socket for a hang-up. A byte arrived, and
the reader then slept for good.

**Cause.** Each thread added one of 29 bits to the futex's word. The writer cleared the word, and the others, once woken, built the very
value that the reader expected.

**Fix.** A sleeper writes its own number there, which no other thread does.

**Test.** `StoppedRead.IsWokenThoughOtherThreadsWaitOnItsSocket`.
