// The recall (src/protocol/channel/recall.hpp), in one direction. switch.pml has the arming and the wake-ups.
//
// The writer sends each byte by ring or by TCP, and closes. It may be killed at any step, and its send buffer
// may be full for a while. The agent seals and recalls at any moment, may be killed and succeeded, and may then
// part the memory as a migration does. With OUTSIDER, a process that knows nothing of rings reads too.
//
// With HEIR, the writer's socket outlives it in a forked child, from which the agent may borrow it. The seal
// then need not wait for the recall, and the child may give up on the agent at any moment.
//
// With FAULTS, a close may reset, and the reader's kernel may begin its count again, as after a restore. A kill's
// reset may be lost. The writer's VM may crash, and its next run then answers the agent's probe with a reset.
//
// With INTRUDER, a party that knows nothing of rings sends a byte during a run, and may shut the socket down.
// Nothing can keep that byte in order, so a stream that it has spoilt need only fail. Nobody is killed.
// If a seal is finished with the run still open, the reader may have no word of a reset behind that party's FIN.
//
// Every byte must come once and in order, and an end of file only after the last. A killed writer's guest
// reader must get that end of file, and no reset, unless the ring had been sealed. Whatever the end, the reader
// must get there, with every byte that was in its ring.

#ifdef HEIR  // which adds a byte of its own
#undef BYTES
#define BYTES 1
#endif
#ifndef BYTES
#define BYTES 2
#endif

#define NONE 0
#define RUNNING 1
#define WRITER_RECALLS 2
#define AGENT_RECALLS 3
#define PARTLY 4
#define STRANDED 5

#define UNJUDGED 0
#define KILLED 1
#define IN_DOUBT 2

typedef Memory {
  byte written, consumed, taken, given, state;
  bit frozen, sealed, armed, is_final, has_died, has_left;
  byte bytes[BYTES];
}
Memory memory[2];
bit parted;
#define W memory[0]
#define R memory[parted]

// The count of changes in the run's word, as far as it matters: whether that is still what a party has seen.
bit is_as_seen[2];
#define as_seen(party) is_as_seen[party - WRITER_RECALLS]
inline set_run(to) { W.state = to; is_as_seen[0] = 0; is_as_seen[1] = 0 }

// The kernel.
byte stream[2 * BYTES], given, arrived, queue_head;
bit linger, fin, reset, is_released, is_closed, is_borrowed, is_locked;

byte count_began_at;  // the reader's kernel shows `arrived` less this
bit is_count_new, is_reset_lost, is_reset_chosen, has_crashed;

byte accepted, delivered, accepted_by_ring, fate;
bit is_dead, agent_is_killed, is_slot_sealed, is_released_to_heir, is_shut, fin_is_reset;
#ifdef HEIR
bit has_heir = 1;
#else
bit has_heir;
#endif

#ifdef INTRUDER
bit is_spoilt, has_outlasted_seal;
inline deliver(value) { is_spoilt = is_spoilt || value != delivered; delivered++ }
#define is_whole (fin_is_reset || is_shut && has_outlasted_seal || !is_spoilt && (delivered == accepted || is_shut))
#else
inline deliver(value) { assert(value == delivered); delivered++ }
#define is_whole (delivered == accepted)
#endif
inline give(value) { stream[given] = value; given++ }

// The last reference has gone. A reset drops what has yet to arrive.
inline release() {
  if
  :: !is_released && (is_closed || is_dead && !has_heir) && !is_borrowed ->
     is_released = 1;
     if
     :: linger -> reset = 1
     :: !linger && !reset -> arrived = given; fin = 1
     :: !linger && reset
#ifdef FAULTS
     :: linger && W.state != NONE -> is_reset_lost = 1
     :: is_closed -> is_reset_chosen = 1; reset = 1
#endif
     fi
  :: else
  fi
}

active proctype network() {
end:
  do :: atomic { !reset && !is_released && arrived < given -> arrived++ } od
}

inline forget(party) { found = 0; next = 0; last = 0; as_seen(party) = 0 }

#ifdef BUG_TAKE_FROM_LIVING_AGENT
#define agent_is_at_work false
#else
#define agent_is_at_work is_locked
#endif
#ifdef BUG_RECALL_STRANDED
#define is_stranded false
#else
#define is_stranded (found == STRANDED)
#endif
#define is_others(party) \
  (party == AGENT_RECALLS -> found == WRITER_RECALLS || is_stranded : found == AGENT_RECALLS && agent_is_at_work)
#ifdef BUG_NO_COUNT_OF_CHANGES
#define is_unchanged(party) (W.state == found)
#else
#define is_unchanged(party) as_seen(party)
#endif

#ifndef INTRUDER
#define is_passed false
#elif defined(BUG_EMPTY_RING_ENDS_UNCHECKED)
#define is_passed (given != W.given && W.consumed != W.written)
#else
#define is_passed (given != W.given)
#endif

// The send buffer is full once at most for each party.
inline send_again(party) {
#ifndef BUG_START_AFRESH
  next = given - W.given;
#endif
#ifndef BUG_NO_FREEZE
  W.frozen = 1;
#endif
  atomic { next = W.consumed + next; last = W.written }
  do
  :: atomic { next < last -> give(W.bytes[next]); next++ }
  :: atomic { next < last && !was_full -> was_full = 1; set_run(PARTLY); forget(party); goto again }
  :: atomic { next >= last -> forget(party); break }
  od
}

// Tries until the run is over. The agent leaves a writer's own recall to it.
inline recall(party) {
  skip;
again:
  atomic {
    found = W.state; as_seen(party) = 1;
    if :: found == NONE || party == AGENT_RECALLS && is_others(party) -> forget(party); goto over :: else fi
  }
  atomic { if :: is_others(party) -> forget(party); goto again :: else fi }
  atomic {
    if
#ifdef INTRUDER
    :: is_unchanged(party) && found == RUNNING && is_passed -> set_run(party); forget(party); goto broken
#endif
    :: is_unchanged(party) && !(found == RUNNING && is_passed) -> set_run(party); forget(party)
    :: else -> forget(party); goto again
    fi
  }
#ifdef BUG_LINGER_OFF_FIRST
  linger = 0;
#endif
  if :: W.consumed != W.written -> send_again(party) :: else fi;
#ifdef INTRUDER
  goto ending;
broken:
  reset = 1;
#ifndef BUG_RESET_BEHIND_FIN_IS_UNSAID
  fin_is_reset = is_shut;
#endif
ending:
#endif
  linger = 0;
  atomic { set_run(NONE) }
over:
  skip
}

active proctype writer() {
  byte found, next, last;
  bit was_full, has_run, is_closing;
  {
    do
    :: if
       :: atomic {
            accepted < BYTES && !has_run && W.armed && W.taken == given && arrived == given &&
            W.state == NONE && !W.frozen && !W.sealed ->
            W.given = given; as_seen(WRITER_RECALLS) = 1
          }
          atomic { if :: as_seen(WRITER_RECALLS) -> set_run(RUNNING); has_run = 1 :: else fi }
#ifndef BUG_NO_RESET_ON_CLOSE
          linger = has_run
#endif
       :: atomic {
            accepted < BYTES && has_run && W.armed && !W.sealed && W.taken == W.given ->
            W.bytes[W.written] = accepted; W.written++; accepted++; accepted_by_ring = accepted
          }
#ifdef BUG_SPILL_BEHIND_RING
       :: atomic { accepted < BYTES -> give(accepted); accepted++ }
#endif
       :: if
          :: accepted < BYTES
          :: atomic { W.sealed = 1; is_closing = 1 }
          fi;
          if
          :: has_run -> recall(WRITER_RECALLS); atomic { linger = 0; has_run = 0 }
          :: else
          fi;
          atomic {
            if
            :: is_closing -> is_closed = 1; release(); break
            :: !is_closing -> give(accepted); accepted++
            :: !is_closing  // the kernel refuses the write
            fi
          }
       fi
    od
  } unless { is_dead };
  atomic { forget(WRITER_RECALLS); was_full = 0; has_run = 0; is_closing = 0 }
}

#ifdef INTRUDER
active proctype intruder() {
end:
  atomic { W.state == RUNNING && accepted < BYTES -> give(accepted); accepted++ }
end_again:
  atomic { W.state == RUNNING && !reset -> arrived = given; fin = 1; is_shut = 1 }
}
#else
active proctype killer() {
end:
  if
  :: atomic { !is_closed -> is_dead = 1; release() }
#ifdef FAULTS
  :: atomic { !is_closed -> is_dead = 1; has_crashed = 1; is_released = 1 }
#endif
  fi
}
#endif

#ifdef FAULTS
// The agent's part in a death. It may lack proof that a VM lives on, and it probes only after its verdict.
active proctype judge() {
end:
  is_dead && is_released && !reset && !fin;
#ifndef BUG_PROBE_BEFORE_VERDICT
  if :: !has_crashed -> fate = KILLED :: fate = IN_DOUBT fi;
#endif
#ifndef BUG_ONE_PACKET
  reset = 1
#endif
}

active proctype restorer() {
end:
  atomic { parted -> count_began_at = queue_head; is_count_new = 1 }
}
#endif

#define in_ring (R.written - R.consumed)
#define has_arrived (arrived - count_began_at - R.taken)
#ifdef BUG_TRUST_NEW_COUNT
#define is_count_good true
#else
#define is_count_good (!is_count_new)
#endif
#ifdef BUG_FREE_BEFORE_ARRIVAL
#define kernel_has_all true
#else
#define kernel_has_all (!was_thawed && (taken - R.taken >= in_ring || is_count_good && has_arrived >= in_ring))
#endif
// By the bell's lock, or by the agent's word from before the memory was parted.
#define is_proved_killed \
  (R.state != NONE && !R.has_left && (!R.is_final || R.has_died) && fate != IN_DOUBT && !is_reset_chosen)

#ifndef INTRUDER
#define is_unannounced false
#elif defined(BUG_SEAL_EXCUSES_BYTES)
#define is_unannounced (R.state == RUNNING && !parted && !R.sealed)
#else
#define is_unannounced (R.state != NONE && !R.frozen && !parted)
#endif

active proctype reader() {
  byte taken;
  bit was_thawed;
#ifndef FAULTS
end:
#endif
  do
  :: atomic { !R.frozen && R.consumed < R.written -> deliver(R.bytes[R.consumed]); R.consumed++ }
  :: atomic { R.frozen && R.state == NONE && kernel_has_all -> R.consumed = R.written; R.frozen = 0 }
  :: atomic { !R.armed && !R.sealed && !R.frozen && R.consumed == R.written -> R.taken = taken; R.armed = 1 }
  :: atomic { R.armed && (R.frozen || R.consumed == R.written) -> R.armed = 0 }
  :: atomic {
       !R.armed && (R.frozen || R.consumed == R.written) && queue_head < arrived ->
       if :: is_unannounced -> break :: else fi;
       deliver(stream[queue_head]); queue_head++; taken++
     }
  :: (R.frozen || R.consumed == R.written) && queue_head == arrived && fin ->
     assert(is_whole);
     break
  :: (R.frozen || R.consumed == R.written) && queue_head == arrived && reset ->
#ifdef INTRUDER
     break;
#endif
     atomic {
       if
#ifndef BUG_NO_THAW
       :: R.frozen && in_ring > 0 && (is_count_good || was_thawed) ->
          if
          :: !was_thawed && has_arrived > 0 -> R.consumed = (has_arrived < in_ring -> R.consumed + has_arrived : R.written)
          :: else
          fi;
          R.frozen = 0;
#ifndef BUG_THAW_SKIPS_TWICE
          was_thawed = 1
#endif
#endif
       :: else ->
          if
          :: R.frozen && in_ring > 0 && !is_count_good -> assert(parted)  // the read fails, since bytes may be missing
          :: else ->
             assert(delivered >= accepted_by_ring);
             if
             :: is_proved_killed -> assert(delivered == accepted && !has_crashed)
             :: else -> assert(W.sealed || fate == IN_DOUBT)
             fi
          fi;
          break
       fi
     }
  od
}

#ifdef OUTSIDER
active proctype outsider() {
end:
  do
  :: atomic { queue_head < arrived -> deliver(stream[queue_head]); queue_head++ }
  :: atomic { queue_head == arrived && fin -> assert(delivered == accepted) } break
  od
}
#endif

inline part_memory() {
  memory[1].written = W.written; memory[1].consumed = W.consumed; memory[1].taken = W.taken;
  memory[1].state = W.state; memory[1].frozen = W.frozen; memory[1].armed = W.armed;
  memory[1].sealed = 1; memory[1].is_final = 1; memory[1].has_died = W.has_died; memory[1].has_left = W.has_left;
  for (next : 0 .. BYTES - 1) { memory[1].bytes[next] = W.bytes[next] }
  next = 0;
  parted = 1
}

inline give_back_socket() { is_locked = 0; is_borrowed = 0; release() }

// A dead writer's ring is left to its reader, unless a recall has it.
inline finish_seal() {
  W.has_died = is_dead;
  atomic {
    if
    :: W.state == NONE -> goto is_finished
    :: W.state != NONE && W.has_died && W.state != AGENT_RECALLS -> set_run(STRANDED); goto is_finished
    :: else
    fi
  }
#ifdef INTRUDER
  has_outlasted_seal = 1;
#endif
#ifndef BUG_PART_BEFORE_FREEZE
  if :: W.consumed != W.written -> W.frozen = 1 :: else fi;
#endif
#ifndef BUG_LATE_RUN_STAYS
  W.has_left = W.has_died;
#endif
is_finished:
  W.is_final = 1;
  d_step { part_memory() }
}

// A successor starts from the top.
active proctype agent() {
  byte found, next, last;
  bit was_full;
start:
  {
    W.sealed = 1;
#ifndef BUG_RUN_BEGINS_AFTER_SEAL
    atomic { if :: W.state == NONE -> set_run(NONE) :: else fi }
#endif
    is_slot_sealed = 1;
    if
    :: atomic { (!is_dead || has_heir) && !is_closed -> is_borrowed = 1 }
#ifdef HEIR
       atomic { if :: is_dead && W.state == WRITER_RECALLS -> set_run(PARTLY) :: else fi }
#endif
       is_locked = 1;
       recall(AGENT_RECALLS);
#ifdef HEIR
       is_released_to_heir = W.state == NONE;
#endif
       atomic { give_back_socket() }
    :: skip  // the socket has gone, or the loan is refused
    fi;
#ifndef HEIR
    finish_seal()
#endif
  } unless {
    atomic {
      agent_is_killed ->
      agent_is_killed = 0; give_back_socket(); forget(AGENT_RECALLS); was_full = 1; goto start
    }
  }
}

#ifdef HEIR
active proctype broker() {
  byte next;
  is_slot_sealed;
  finish_seal()
}

// It may close with a reset of its own.
active proctype heir() {
end:
  if
  :: atomic { is_dead && !is_locked && linger && !is_released_to_heir -> W.sealed = 1; reset = 1 }
  :: atomic { is_dead && is_released_to_heir -> give(accepted); accepted++ }
     atomic { if :: linger = 1 :: skip fi; has_heir = 0; release() }
  fi
}
#endif

#ifndef INTRUDER
active proctype agents_killer() {
end:
  atomic { !parted -> agent_is_killed = 1 }
}
#endif
