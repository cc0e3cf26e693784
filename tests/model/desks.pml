// Two workers that write to one reader's desk, through one pool (journal/desks.md). claim.pml has their slots.
//
// The first worker may be paused for good, or killed, at any step. All that the second commits is still read,
// with its own bytes, and no chunk has two owners. Nobody repairs anything: a dead worker's chunk is lost.

#define WORKERS 2
#define CHUNKS 2
#define MESSAGES 2

bit is_free[CHUNKS];
byte bytes[CHUNKS];   // whose they are
byte ring[WORKERS];   // 1 + the chunk of its unread record, or 0
bit marked[WORKERS];  // Doorbell::ready
bit request;          // these two are one word, Doorbell::wanted
byte ringer;
bit has_rung;  // the bell's edge
bit is_halted;

inline wake() {
#ifdef BUG_CLAIM_BY_CLEARING
  if :: atomic { request -> request = 0 }; has_rung = 1 :: else fi
#else
  if
  :: request || ringer != 0 ->
     d_step { request = 0; ringer = self + 1 }
#ifdef BUG_CLEAR_BEFORE_RINGING
     d_step { if :: ringer == self + 1 -> ringer = 0 :: else fi }
     has_rung = 1
#else
     has_rung = 1;
#ifdef BUG_CLEAR_THE_WHOLE_WORD
     d_step { ringer = 0; request = 0 }
#elif defined(BUG_CLEAR_ANOTHERS_CLAIM)
     ringer = 0
#else
     d_step { if :: ringer == self + 1 -> ringer = 0 :: else fi }
#endif
#endif
  :: else
  fi
#endif
}

proctype worker(byte self) {
  byte sent, chunk;
  {
    do
    :: sent < MESSAGES ->
end_full:
       ring[self] == 0;
       atomic {
         if
         :: is_free[0] -> is_free[0] = 0; chunk = 1
         :: !is_free[0] && is_free[1] -> is_free[1] = 0; chunk = 2
         :: else -> chunk = 0  // it spills
         fi;
         sent++
       }
       if
       :: chunk != 0 ->
          bytes[chunk - 1] = self + 1;
          ring[self] = chunk;
          marked[self] = 1;
          wake()
       :: else
       fi
    :: else -> break
    od
  } unless { self == 0 && is_halted }
}

proctype reader() {
  byte each, chunk;
  do
  :: request = 1;
     for (each : 0 .. WORKERS - 1) {
       if
       :: atomic { marked[each] -> marked[each] = 0; chunk = ring[each] }
          if
          :: chunk != 0 ->
             assert(bytes[chunk - 1] == each + 1 && !is_free[chunk - 1]);
             ring[each] = 0;
             is_free[chunk - 1] = 1;
             chunk = 0
          :: else
          fi
       :: else
       fi
     }
end_asleep:
     atomic { has_rung -> has_rung = 0 }
  od
}

init {
  atomic { is_free[0] = 1; is_free[1] = 1; run worker(0); run worker(1); run reader() }
  if
  :: is_halted = 1;
#ifdef BUG_FREE_WHAT_NO_RING_HOLDS
     d_step { if :: ring[0] != 1 && ring[1] != 1 -> is_free[0] = 1 :: else fi }
#endif
  :: true
  fi;
  timeout;
  assert(ring[1] == 0 && (is_halted || ring[0] == 0))
}
