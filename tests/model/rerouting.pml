/* One direction of a connection beside a BPF socket map (src/guest/socket/rerouting.hpp). switch.pml shows that
 * the ring is used only while it is armed with the writer's count. Here those counts may be false.
 *
 * At any point either socket may be put in a map, and be taken out again, which drops what the map holds for it.
 * The writer's map drops, holds back or redirects sends, or adds bytes. The reader's map takes arriving
 * bytes into its own queue, drops them or adds others. Each statement outside `atomic` is one system call.
 *
 * Checked: when the writer uses the ring, the kernel has no byte of the writer's that the ring would overtake.
 *
 * One thing is assumed: a map that both adds to a writer's bytes and diverts them keeps that socket. If the two
 * amounts cancel out and the map lets go before the writer's next look, nothing is left to show that it was there.
 */
#ifndef BYTES
#define BYTES 3
#endif
#define MOST_ADDED 2
#define MOST_CHANGES 4

#define WRITER 0
#define READER 1
#define OWN 1
#define ADDED 0

/* The kernel. */
chan wire = [BYTES + MOST_ADDED] of { bit };
chan queue = [BYTES + MOST_ADDED] of { bit };
chan maps_queue = [BYTES + MOST_ADDED] of { bit };
byte corked;
byte kernel_sent;
byte kernel_received;
bool mapped[2];

/* Shared memory. */
bool armed;
byte armed_with;
byte published;

bool adds, diverts;  /* what the writer's map does */
#define may_add (mapped[WRITER] && adds)
#define may_divert (mapped[WRITER] && diverts)
#ifdef BUG_CANCELLING_MAP_LEAVES
#define may_change true
#else
#define may_change !(may_add && may_divert)
#endif

#define holds_own_bytes (corked > 0 || wire??[OWN] || queue??[OWN] || maps_queue??[OWN])

inline transmit(kind) {
  wire!kind; kernel_sent++
}

active proctype writer() {
  byte sent;
  do
  :: sent < BYTES ->
     published = sent + 1;
     atomic {
       if
       :: transmit(OWN)
       :: may_divert -> corked++
       :: may_divert && mapped[READER] -> maps_queue!OWN
       :: may_divert
       fi;
       sent++
     }
  :: armed && armed_with == sent ->
#ifndef BUG_NO_LOOK_AT_SENT
     kernel_sent == sent;
#endif
#ifndef BUG_NO_LOOK_FOR_WRITERS_MAP
     !mapped[WRITER];
#endif
     /* It looks no more until it has used TCP again. */
     do
     :: atomic { armed && armed_with == sent -> assert(!holds_own_bytes) }
     :: break
     od
  od
}

active proctype reader() {
  byte taken;
  bit kind;
  do
  :: taken == published ->
#ifndef BUG_NO_LOOK_AT_RECEIVED
     if
     :: kernel_received == taken
     :: else -> goto read
     fi;
#endif
#ifndef BUG_NO_LOOK_AT_QUEUE
     if
     :: len(queue) + len(maps_queue) == 0
     :: else -> goto read
     fi;
#endif
     atomic { armed_with = taken; armed = true };
     goto read
  :: true ->
read:
     armed = false;
     atomic {
       if
       :: maps_queue?kind
       :: len(maps_queue) == 0 && len(queue) > 0 -> queue?kind
       fi;
       kind = 0;
       taken++
     }
  od
}

active proctype others() {
  byte added, changes;
  bit kind;
  if
  :: adds = true
  :: diverts = true
  :: adds = true; diverts = true
  fi;
  do
  :: atomic {
       wire?kind -> kernel_received++;
       if
       :: queue!kind
       :: mapped[READER] -> maps_queue!kind
       :: mapped[READER]
       fi;
       kind = 0
     }
  :: atomic { may_add && added < MOST_ADDED -> added++; transmit(ADDED) }
  :: atomic { mapped[READER] && added < MOST_ADDED -> added++; maps_queue!ADDED }
  :: atomic { corked > 0 -> corked--; transmit(OWN) }
  :: atomic { changes < MOST_CHANGES && may_change -> changes++; mapped[WRITER] = !mapped[WRITER]; corked = 0 }
  :: atomic {
       changes < MOST_CHANGES -> changes++; mapped[READER] = !mapped[READER];
       do
       :: maps_queue?kind -> kind = 0
       :: empty(maps_queue) -> break
       od
     }
  od
}
