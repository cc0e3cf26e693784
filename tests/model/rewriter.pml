/* One direction behind a packet rewriter, which may add a byte to a segment and shifts the numbers to match
 * (src/guest/socket/rerouting.hpp). Each statement outside `atomic` is one system call.
 *
 * Checked: a ring byte is read only after all of the writer's TCP bytes.
 *
 * Two things are assumed. The rewriter acknowledges nothing itself. And the reader comes to a run's first byte before
 * the writer has returned to TCP or sealed the ring. Otherwise only the time of the acknowledgement shows the late bytes.
 */
#define OWN 1
#define ADDED 0

chan queue = [2 * BYTES] of { bit };
byte on_the_way, acknowledged, published, proved, armed_with;
bool armed, in_ring;

active proctype writer() {
  do
  :: published < BYTES -> published++; on_the_way++
#ifdef BUG_NO_WAIT_FOR_ACKNOWLEDGEMENT
  :: proved = published
#else
  :: acknowledged == published -> proved = published
#endif
  :: atomic { proved == published && armed && armed_with == published -> in_ring = true }; break
  od
}

active proctype rewriter() {
  do
  :: atomic {
       on_the_way > 0 -> on_the_way--; queue!OWN;
       if
       :: queue!ADDED
       :: skip
       fi
     };
     acknowledged++
  od
}

active proctype reader() {
  byte taken;
  do
  :: taken == published && !armed ->
     if
     :: len(queue) == 0 -> atomic { armed_with = taken; armed = true }
     :: else
     fi
  :: atomic { !in_ring && len(queue) > 0 -> armed = false; queue?_; taken++ }
  :: in_ring ->
     if
#ifndef BUG_NO_LOOK_AT_FIRST_BYTE
     :: len(queue) > 0  /* it resets the connection */
#endif
     :: else -> assert(on_the_way == 0 && !(queue??[OWN]))
     fi;
     break
  od
}
