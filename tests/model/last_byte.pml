/* A writer seals its ring and resends the last byte over TCP (src/guest/socket/last_byte.hpp and keepalive.hpp).
 * Its other threads go on writing, and its reader may be paused for any time or none. Each statement outside
 * `atomic` is one access to shared memory or one system call. Deaths and the agent's seal are left out.
 *
 * Bytes are numbered by their place in the stream. The ring holds [consumed, written).
 *
 * Checked: the reader gets every byte, once and in order. With -DSHOW_RESEND the verifier shows instead that it
 * gets one which was resent.
 */
#define BYTES 4

byte written;
byte consumed;
bool sealed;
bool frozen;
bool reader_answers;  /* these two share a word */
bool last_is_taken;

chan tcp = [BYTES + 1] of { byte };

bool turn_is_held;
byte sent;
byte expected;

inline take_turn() {
  atomic { !turn_is_held -> turn_is_held = true }
}

inline deliver(number) {
  assert(number == expected);
  expected++
}

active proctype writer() {
  do
  :: sent < BYTES ->
     take_turn();
     if
     :: atomic { !sealed && sent == written -> written++ }
     :: tcp ! sent  /* it may spill at any time */
     fi;
     sent++;
     turn_is_held = false
  :: else -> break
  od
}

active proctype resender() {
  byte last;
  bool may_take;
#ifndef BUG_NO_SEAL
  sealed = true;
#endif
#ifndef BUG_NO_TURN
  take_turn();
#endif
#ifndef BUG_SPILL_IS_OVERLOOKED
  if
  :: sent != written -> goto done
  :: else
  fi;
#endif
#ifndef BUG_NO_FREEZE
  frozen = true;
#endif
  last = written;
  may_take = consumed < last;
  atomic {
#ifndef BUG_STORE_NOT_SWAP
    may_take = may_take && !reader_answers;
#endif
    last_is_taken = may_take
  }
  if
  :: may_take -> tcp ! last - 1
  :: else
  fi;
done:
#ifndef BUG_NO_TURN
  turn_is_held = false;
#endif
  sealed = true
}

/* Another thread of the reader's process finds the seal, and may then fork. */
active proctype readers_sibling() {
  sealed;
  reader_answers = true;
  frozen = true
}

active proctype reader() {
  byte seen;
  byte saved_end;
  do
  :: atomic { !frozen && consumed < written -> seen = consumed }
     atomic {
       if
       :: !frozen -> consumed++; deliver(seen)
       :: else
       fi
     }
  :: frozen && consumed < written ->
     sealed = true;
     atomic { reader_answers = true; saved_end = written - last_is_taken }
     for (seen : consumed .. saved_end - 1) { deliver(seen) }
     break
  :: sealed && consumed == written -> break
  od;
  do
  :: tcp ? seen ->
#ifdef SHOW_RESEND
     assert(seen >= written);
#endif
     deliver(seen)
  :: timeout -> break
  od;
  assert(expected == BYTES)
}
