/* One socket whose holders fork, read, close, execute programs and die, while its peer writes
 * (src/guest/socket/holders.hpp, saved_bytes.hpp and src/protocol/channel/heir.hpp). Each statement outside
 * `atomic` is one access to shared memory or one system call. switch.pml has the switch between the paths, which
 * is one step here.
 *
 * Bytes are numbered by their place in the stream. The ring holds [consumed, written), and the kernel's queue
 * [queue_head, sent).
 *
 * Checked: whichever holders read, the bytes come once and in order; while the ring takes bytes, just the
 * processes that hold the socket map it. With -DSHOW_RING_BESIDE_CHILD the verifier shows instead that the ring
 * can run while a child holds the socket.
 */
#ifndef BYTES
#define BYTES 2
#endif
#ifndef PROCESSES
#define PROCESSES 2
#endif
#ifndef SLOTS
#define SLOTS 2
#endif
#define HOLDERS 3  /* the size of the arrays */

/* The channel. */
byte written;
byte consumed;
bool frozen;
bool sealed = true;

/* The kernel's socket, and its marks. */
byte queue_head;
byte sent;
bool holder_mark[HOLDERS];
bool outside_mark;
bool has_unread_mark;
byte unread_mark;

/* The word that relatives share: how many lack their marks, and how often that has risen. */
byte unmarked;
byte rises;

mtype = { ON_TCP, OWNER, INHERITED, DRAINING, SAVED, OUTSIDE };
mtype state[HOLDERS];
bool holds[HOLDERS];
bool maps[HOLDERS];
byte saved_end[HOLDERS];  /* its copy of the saved bytes ends before this byte */
byte saved_size[HOLDERS];

byte born = 1;
byte expected;
byte slots_taken;

#define another_has_mark (holder_mark[(me + 1) % HOLDERS] || holder_mark[(me + 2) % HOLDERS])

inline deliver(number) {
  assert(number == expected);
  expected++
}

active proctype peer() {
end:
  do
  :: atomic {
       sent < BYTES;
       if
       :: !sealed ->
          assert(holds[0] == maps[0] && holds[1] == maps[1] && holds[2] == maps[2]);
#ifdef SHOW_RING_BESIDE_CHILD
          assert(state[1] != INHERITED);
#endif
          written++; queue_head++
       :: else
       fi;
       sent++
     }
  od
}

/* A child's first use. */
inline end_rings() {
#ifndef BUG_USE_WITHOUT_SEAL
  sealed = true;
#endif
  state[me] = DRAINING
}

/* The position moves from the ring to the socket's mark. The first to publish sets it. */
inline save_unread() {
#ifndef BUG_SAVE_WITHOUT_FREEZE
  frozen = true;
#endif
  atomic { saved_end[me] = written; saved_size[me] = written - consumed; state[me] = SAVED; maps[me] = false }
  atomic {
    if
#ifndef BUG_EVERY_HOLDER_PUBLISHES
    :: has_unread_mark
#endif
    :: else -> has_unread_mark = true; unread_mark = saved_size[me]
    fi
  }
}

inline read_ring() {
  seen = consumed;
  if
  :: seen < written ->
     atomic {
       if
       :: frozen -> is_frozen = true
#ifdef BUG_STORE_NOT_SWAP
       :: else -> consumed = seen + 1; deliver(seen)
#else
       :: !frozen && consumed == seen -> consumed++; deliver(seen)
       :: else
#endif
       fi
     }
     if
     :: is_frozen -> is_frozen = false; save_unread()
     :: else
     fi
  :: else ->
     atomic {
       if
       :: state[me] != OWNER || (sealed && seen == written) -> state[me] = ON_TCP; maps[me] = false
       :: else
       fi
     }
  fi;
  seen = 0
}

inline take_slot_if_alone() {
  atomic { seen = rises; alone = unmarked == 0 }
#ifdef BUG_IGNORE_UNMARKED
  alone = true;
#endif
  alone = alone && !another_has_mark;
  alone = alone && !outside_mark;
#ifndef BUG_NO_SECOND_LOOK
  alone = alone && seen == rises;
#endif
  atomic {
    if
    :: alone && queue_head == sent ->
       consumed = sent; written = sent; frozen = false; sealed = false; has_unread_mark = false; unread_mark = 0;
       /* A channel that has an heir takes no new connection, so this is another one. */
       maps[0] = false; maps[1] = false; maps[2] = false;
       maps[me] = true; state[me] = OWNER; slots_taken++
    :: else
    fi;
    seen = 0; alone = false
  }
}

proctype holder(byte me) {
  byte seen;
  bool alone, is_frozen;
  if
  :: me > 0 -> holder_mark[me] = true; unmarked--
  :: me > 0 -> goto dead  /* killed before it has its marks */
  :: else
  fi;
end:
  do
  :: state[me] == ON_TCP && slots_taken < SLOTS -> take_slot_if_alone()
  :: atomic { (state[me] == ON_TCP || state[me] == OUTSIDE) && queue_head < sent -> deliver(queue_head); queue_head++ }
  :: state[me] == INHERITED -> end_rings()
  :: state[me] == OWNER || state[me] == DRAINING -> read_ring()
  :: atomic {  /* within the turn */
       state[me] == SAVED ->
       if
       :: unread_mark > 0 -> deliver(saved_end[me] - unread_mark); unread_mark--
       :: else -> state[me] = ON_TCP; saved_end[me] = 0; saved_size[me] = 0
       fi
     }
  :: born < PROCESSES && state[me] != OUTSIDE ->  /* fork */
     holder_mark[me] = true;
     atomic { unmarked++; rises++ }
     atomic {
       if
       :: born < PROCESSES ->
          holds[born] = true; maps[born] = maps[me];
          saved_end[born] = saved_end[me]; saved_size[born] = saved_size[me];
          state[born] = (state[me] == OWNER -> INHERITED : state[me]);
          run holder(born); born++
       :: else -> unmarked--
       fi
     }
  :: state[me] != OUTSIDE ->  /* exec */
     if
     :: state[me] == OWNER || state[me] == INHERITED || state[me] == DRAINING -> end_rings(); save_unread()
     :: else
     fi;
#ifndef BUG_NO_OUTSIDE_MARK
     outside_mark = true;
#endif
     holder_mark[me] = false;  /* a descriptor that closes on exec takes it along */
     if
     :: skip  /* the next program runs under Nearwire, and gets the copy */
     :: atomic {  /* it does not, and the agent hands the bytes back */
          if
          :: state[me] == SAVED -> queue_head = queue_head - unread_mark; unread_mark = 0
          :: else
          fi;
          state[me] = OUTSIDE; saved_end[me] = 0; saved_size[me] = 0
        }
     fi
  :: true ->  /* close. The channel may stay mapped for another socket */
     if
     :: atomic { maps[me] && state[me] == INHERITED -> maps[me] = false; holds[me] = false }
#ifdef BUG_CLOSE_KEEPS_RING
     :: maps[me] && state[me] == INHERITED
#endif
     :: maps[me] -> sealed = true
     :: else
     fi;
     atomic { holds[me] = false; holder_mark[me] = false; state[me] = ON_TCP }
     break
  :: true -> break  /* killed */
  od;
  if
  :: !holds[me] -> goto closed
  :: else
  fi;
dead:
  atomic { holds[me] = false; maps[me] = false; holder_mark[me] = false; state[me] = ON_TCP }
closed:
  skip
}

init {
  atomic { holds[0] = true; state[0] = ON_TCP; run holder(0) }
}
