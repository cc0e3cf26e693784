/* One direction behind a rewriter, which may add a byte to a segment and shifts the numbers to match. Each statement
 * outside `atomic` is one system call. Checked: a ring byte is read only after all of the writer's TCP bytes.
 *
 * ACKED        the writer uses the ring only once its TCP bytes are acknowledged
 * BEFORE       and the reader arms only after the writer has said so
 * SECOND_LOOK  or the reader asks its kernel again, once it has seen the run's first byte
 * FORGES       the rewriter acknowledges bytes that it has not yet delivered
 */
#define BYTES 3
#define OWN 1
#define ADDED 0

#ifdef BEFORE
#define may_arm (taken == proved)
#else
#define may_arm true
#endif

chan queue = [2 * BYTES] of { bit };
byte on_the_way, acknowledged, published, proved, armed_with;
bool armed, in_ring;

active proctype writer() {
  do
  :: published < BYTES -> published++; on_the_way++
  :: acknowledged == published -> proved = published
  :: atomic {
#ifdef ACKED
       proved == published &&
#endif
       armed && armed_with == published -> in_ring = true
     }; break
  od
}

active proctype rewriter() {
  do
  :: atomic {
       on_the_way > 0 -> on_the_way--; queue!OWN;
       if :: queue!ADDED :: skip fi;
#ifndef FORGES
       acknowledged++
#endif
     }
#ifdef FORGES
  :: acknowledged = published
#endif
  od
}

active proctype reader() {
  byte taken;
  do
  :: taken == published && !armed && may_arm ->
     if :: len(queue) == 0 -> atomic { armed_with = taken; armed = true } :: else fi
  :: atomic { !in_ring && len(queue) > 0 -> armed = false; queue?_; taken++ }
  :: in_ring ->
#ifdef SECOND_LOOK
     do :: queue?_ :: empty(queue) -> break od;
#endif
     assert(on_the_way == 0 && !(queue??[OWN])); break
  od
}
