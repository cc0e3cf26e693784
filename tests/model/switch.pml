/* The switch, seal and wake-up protocol (src/protocol/channel/writer.hpp), for one direction of one connection. Each
 * statement outside `atomic` is one access to shared memory or one system call.
 *
 * The writer sends up to BYTES numbered bytes, each on the ring or on TCP, and closes. It may be killed at any point.
 * The reader waits on the futex or, with -DDOORBELL, on its bell and socket as an event loop does. At any point
 * the agent may seal and wake, after which the memory may be parted. Any process may be delayed without limit,
 * which covers a freeze. No wait has a timeout, so a lost wake-up is an invalid end state.
 *
 * With -DDOORBELL -DBY_BELL, the event loop may at any wait stop scanning the channel, or begin again
 * (src/guest/wait/scanning.hpp). Meanwhile it reads the doorbell only after the bell.
 *
 * With -DDIRECT, each end has just taken its slot, and a second thread of it may be making one call on the direct
 * path (src/guest/socket/state.cpp). That thread's note may wait in its core's store buffer.
 *
 * Checked: bytes arrive once and in order; EOF comes only after all that were written; the reader gets to EOF.
 */
#ifndef BYTES
#define BYTES 3
#endif
#define RUNS 2  /* run numbers wrap soon, which is the hard case */

typedef Memory {
  /* The tail word. */
  byte written;
  byte run_number;
  bool armed;
  bool sealed;

  byte taken;
  byte sent;  /* 1 more than the count, or 0 while that is unknown */
  bool sleeping;
  bool wanted;
  bool ready;
  byte record[BYTES]
}

/* The writer and the agent use memory[0]. So does the reader, until it moves. */
Memory memory[2];
bit moved;
#define W memory[0]
#define R memory[moved]

/* The kernel. */
chan tcp = [BYTES] of { byte };
bool fin;
bool asleep;  /* on the futex */
bool bell;

byte counted;  /* writes that have taken effect */
byte expected;  /* bytes that the reader has had */
bool killed;

byte kernel_sent;  /* the kernel's own counters */
byte kernel_taken;

#ifdef DIRECT
#define WRITES 0
#define READS 1
mtype = { buffered, visible };
mtype note[2];
bool word_says_ring[2];
bool known[2];

inline take_slot(end) {
  word_says_ring[end] = true;
#ifndef BUG_NO_BARRIER
  note[end] = (note[end] == buffered -> visible : note[end])
#endif
}

inline learn(end, count, kernels) {
  if
#ifdef BUG_NO_NOTE_CHECK
  :: !known[end] ->
#else
  :: !known[end] && note[end] != visible ->
#endif
     atomic { count = kernels; known[end] = true }
  :: else
  fi
}

active proctype direct_writer() {
  note[WRITES] = buffered;
  if
  :: !word_says_ring[WRITES] ->
     note[WRITES] = visible;
     atomic {
       if
       :: counted < BYTES - 1 && !fin -> tcp!counted; counted++; kernel_sent++
       :: else
       fi
     }
  :: else
  fi;
  note[WRITES] = 0
}

active proctype direct_reader() {
  byte value;
  note[READS] = buffered;
  if
  :: !word_says_ring[READS] ->
     note[READS] = visible;
     atomic {
       if
       :: tcp?value -> assert(value == expected); value = 0; expected++; kernel_taken++
       :: empty(tcp) && fin -> assert(expected == counted)
       fi
     }
  :: else
  fi;
  note[READS] = 0
}
#define is_known(end) known[end]
#define published(sent) (known[WRITES] -> sent + 1 : 0)
#else
#define take_slot(end) skip
#define learn(end, count, kernels) skip
#define is_known(end) true
#define published(sent) (sent + 1)
#endif

#ifdef BUG_NO_SEAL_CHECK
#define is_open(armed, sealed) (armed)
#else
#define is_open(armed, sealed) (armed && !sealed)
#endif
#define unchanged(M) (M.written == written && M.run_number == run_number && M.armed == armed && M.sealed == sealed)

inline load_tail(M) {
  atomic { written = M.written; run_number = M.run_number; armed = M.armed; sealed = M.sealed }
}

inline forget_tail() {
  written = 0; run_number = 0; armed = false; sealed = false
}

inline wake_sleeper() {
  if
  :: atomic { W.sleeping -> W.sleeping = false };
     asleep = asleep && moved
  :: else
  fi
}

/* The kernel itself wakes an event loop for bytes or a FIN on TCP. */
inline notify_of_tcp() {
  wake_sleeper();
  W.ready = true
}

inline notify() {
  notify_of_tcp();
  if
  :: atomic { W.wanted -> W.wanted = false };
     bell = bell || !moved
  :: else
  fi
}

active proctype writer() {
  byte written, run_number, sent;
  bool armed, sealed;
  {
    take_slot(WRITES);
    W.sent = published(sent);
    do
    :: counted < BYTES ->
#ifdef DIRECT
       learn(WRITES, sent, kernel_sent);
       W.sent = published(sent);
#endif
       load_tail(W);
       if
#ifdef BUG_NO_COUNT_CHECK
       :: is_open(armed, sealed) ->
#else
       :: is_known(WRITES) && is_open(armed, sealed) && W.taken == sent ->
#endif
          W.record[written] = counted;
          if
#ifdef BUG_STORE_NOT_SWAP
          :: atomic { true -> W.written++; counted++; forget_tail() };
#else
          :: atomic { unchanged(W) -> W.written++; counted++; forget_tail() };
#endif
             notify()
          :: else
          fi
       :: true ->  /* it may spill at any time */
          atomic { forget_tail(); sent++; W.sent = published(sent) };
#ifndef BUG_SILENT_SPILL
          notify_of_tcp();
#endif
          atomic { tcp!counted; counted++; kernel_sent++ }
       fi
    :: true -> break
    od;
    /* It may wait for the reader first, so that its close cannot make up for a lost wake-up. */
    if
    :: skip; expected == counted
    :: skip
    fi;
    W.sealed = true;
    notify_of_tcp()
  } unless { killed };
  fin = true
}

active proctype reader() {
  byte written, run_number, consumed, taken, value;
  bool armed, sealed, by_bell;
  take_slot(READS);
arm:
  learn(READS, taken, kernel_taken);
  load_tail(R);
  if
  :: is_known(READS) && !armed && !sealed ->
     R.taken = taken;
     atomic {
       if
       :: unchanged(R) -> R.armed = true; R.run_number = (run_number + 1) % RUNS
       :: else
       fi
     }
  :: else
  fi;
look:
  atomic { forget_tail(); written = R.written };
  do
  :: atomic { consumed < written -> assert(R.record[consumed] == expected); consumed++; expected++ }
  :: else -> break
  od;
  load_tail(R);
  if
  :: armed && !sealed && R.sent == taken + 1 ->
     if
     :: goto wait
     :: skip  /* idle for long, or told of news by the kernel */
     fi
  :: else
  fi;

  /* Disarm, and read from the kernel. */
  load_tail(R);
  if
#ifndef BUG_DISARM_OVER_RECORDS
  :: written != consumed -> goto look
#endif
  :: else
  fi;
  if
  :: armed && !sealed ->
     if
     :: atomic { unchanged(R) -> R.armed = false }
     :: else -> goto look
     fi
  :: else
  fi;
  atomic {
    forget_tail();
    if
    :: tcp?value -> assert(value == expected); value = 0; expected++; taken++; kernel_taken++; goto arm
    :: empty(tcp) && fin -> assert(expected == counted); goto done
    fi
  };

wait:
#ifdef BY_BELL
  if
  :: by_bell = false
  :: !by_bell ->
     by_bell = true;
#ifndef BUG_NO_REQUEST_AT_CHANGE
     goto renew_request;
#else
     goto wait;
#endif
  :: by_bell ->
     if
     :: nempty(tcp) || fin -> goto look
     :: atomic { bell -> bell = false }
     fi;
renew_request:
#ifndef BUG_MARKS_BEFORE_REQUEST
     R.wanted = true;
#endif
     if
     :: atomic { R.ready || R.sealed -> R.ready = false };  /* a notice tells it of the agent's seal */
        goto look
     :: else
     fi;
#ifdef BUG_MARKS_BEFORE_REQUEST
     R.wanted = true;
#endif
     goto wait
  fi;
#endif
#ifdef DOORBELL
  R.wanted = true;
#ifndef BUG_NO_SECOND_LOOK
  if
  :: R.ready -> R.ready = false; goto look
  :: else
  fi;
#endif
  atomic { bell || nempty(tcp) || fin -> bell = false };
  R.ready = false;
#else
  R.sleeping = true;
#ifndef BUG_NO_SECOND_LOOK
  load_tail(R);
  if
  :: written != consumed || !armed || sealed -> goto look
  :: else
  fi;
  if
  :: R.sent != taken + 1 -> goto look
  :: else
  fi;
#endif
  atomic { forget_tail(); asleep = R.sleeping };
  !asleep;
#endif
  goto look;
done:
}

active proctype agent() {
  if
  :: goto done
  :: killed = true; fin  /* it hears of the death afterwards */
  :: skip
  fi;
#ifndef BUG_PART_BEFORE_SEAL
  W.sealed = true;
#endif
#ifdef BUG_SEAL_TRUSTS_THE_FLAG
  wake_sleeper();
#else
  /* The flag may be clear with the reader asleep: the writer can stop between clearing it and waking. */
  W.sleeping = false;
  asleep = false;
#endif
  bell = true;
  if
  :: d_step {
       memory[1].written = W.written; memory[1].run_number = W.run_number; memory[1].armed = W.armed;
       memory[1].sealed = W.sealed; memory[1].taken = W.taken; memory[1].sent = W.sent;
       memory[1].sleeping = W.sleeping; memory[1].wanted = W.wanted; memory[1].ready = W.ready;
       byte index;
       for (index : 0 .. BYTES - 1) {
         memory[1].record[index] = W.record[index]
       }
       moved = 1
     }
  :: skip
  fi;
done:
}
