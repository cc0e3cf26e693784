/* One socket whose holders fork, read, close, pass it on and die, while its peer writes
 * (src/guest/socket/holders.hpp, saved_bytes.hpp and src/protocol/channel/freezing.hpp). Each statement outside
 * `atomic` is one access to shared memory or one system call. switch.pml has the switch between the paths, which
 * is one step here.
 *
 * Bytes are numbered by their place in the stream. The ring holds [consumed, written), and the kernel's queue
 * [queue_head, sent).
 *
 * Checked: whichever holders read, the bytes come once and in order; while the ring takes bytes, no other process
 * holds the socket. With -DSHOW_RING_IN_CHILD the verifier shows instead that a child comes back to rings.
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
byte owner;

/* The kernel's socket, and its marks. */
byte queue_head;
byte sent;
bool holder_mark[HOLDERS];
bool family_mark;
byte unread_mark;
bool is_outside;  /* a process that sets no mark holds it */

/* The word that relatives share: how many lack their marks, and how often that has risen. */
byte unmarked;
byte rises;

mtype = { ON_TCP, OWNER, SAVED };
mtype state[HOLDERS];
bool holds[HOLDERS];
bool has_relatives[HOLDERS];
bool has_changed_hands[HOLDERS];
byte saved_end[HOLDERS];  /* its copy of the saved bytes ends before this byte */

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
          assert(!holds[(owner + 1) % HOLDERS] && !holds[(owner + 2) % HOLDERS] && !is_outside);
#ifdef SHOW_RING_IN_CHILD
          assert(owner == 0);
#endif
          written++; queue_head++
       :: else
       fi;
       sent++
     }
  od
}

active proctype outsider() {
end:
  do
  :: atomic { is_outside && queue_head < sent -> deliver(queue_head); queue_head++ }
  od
}

/* A thread of the slot's owner, which may be reading while another forks. */
active proctype ring_reader() {
  byte seen;
end:
  do
  :: atomic { state[owner] == OWNER && consumed < written -> seen = consumed }
     atomic {
       if
#ifdef BUG_STORE_NOT_SWAP
       :: state[owner] != ON_TCP -> consumed = seen + 1; deliver(seen)
#else
       :: holds[owner] && !frozen && consumed == seen -> consumed++; deliver(seen)
#endif
       :: else
       fi;
       seen = 0
     }
  od
}

inline leave_slot() {
  if
  :: state[me] == OWNER ->
#ifndef BUG_SAVE_WITHOUT_SEAL
     sealed = true;
#endif
#ifndef BUG_SAVE_WITHOUT_FREEZE
     frozen = true;
#endif
     atomic { saved_end[me] = written; seen = written - consumed }
     atomic { unread_mark = seen; state[me] = SAVED; seen = 0 }
  :: else
  fi
}

inline take_slot_if_alone() {
  if
  :: has_relatives[me] ->
     atomic { seen = rises; alone = unmarked == 0 }
#ifdef BUG_IGNORE_UNMARKED
     alone = true;
#endif
#ifdef BUG_FAMILY_MARK_FIRST
     alone = alone && family_mark;
#endif
     alone = alone && !another_has_mark;
#ifndef BUG_NO_SECOND_LOOK
     alone = alone && seen == rises;
#endif
#ifndef BUG_FAMILY_MARK_FIRST
     alone = alone && family_mark
#endif
  :: else -> alone = true
  fi;
  atomic {
    if
    :: alone && queue_head == sent && expected == sent ->
       consumed = sent; written = sent; frozen = false; sealed = false; owner = me; state[me] = OWNER; slots_taken++;
       has_relatives[me] = false; family_mark = false; holder_mark[me] = false
    :: else
    fi;
    seen = 0; alone = false
  }
}

proctype holder(byte me) {
  byte seen;
  bool alone;
  if
  :: me > 0 -> holder_mark[me] = has_relatives[me]; unmarked--
  :: me > 0 -> goto gone  /* killed before it has its marks */
  :: else
  fi;
end:
  do
  :: state[me] == ON_TCP && !has_changed_hands[me] && slots_taken < SLOTS -> take_slot_if_alone()
  :: atomic { state[me] == ON_TCP && queue_head < sent -> deliver(queue_head); queue_head++ }
  :: atomic {  /* within the turn */
       state[me] == SAVED ->
       if
       :: unread_mark > 0 -> deliver(saved_end[me] - unread_mark); unread_mark--
       :: else -> state[me] = ON_TCP; saved_end[me] = 0
       fi
     }
  :: born < PROCESSES ->  /* fork */
     leave_slot();
     atomic { unmarked++; rises++ }
     if
     :: !has_relatives[me] && !has_changed_hands[me] ->
        holder_mark[me] = true;
        atomic { family_mark = true; has_relatives[me] = true }
     :: else
     fi;
     atomic {
       if
       :: born < PROCESSES ->
          holds[born] = true; saved_end[born] = saved_end[me]; state[born] = state[me];
          has_relatives[born] = has_relatives[me]; has_changed_hands[born] = has_changed_hands[me];
          run holder(born); born++
       :: else -> unmarked--
       fi
     }
  :: !has_changed_hands[me] ->  /* exec, or passing, with a hand-back */
     leave_slot();
#ifndef BUG_FAMILY_MARK_STAYS
     family_mark = false;
#endif
     atomic { holder_mark[me] = false; has_relatives[me] = false; has_changed_hands[me] = true }
     atomic { queue_head = queue_head - unread_mark; unread_mark = 0; is_outside = true }
  :: true -> break  /* closed, or killed */
  od;
gone:
  atomic {
    if
    :: state[me] == OWNER -> sealed = true; frozen = true
    :: else
    fi;
    holds[me] = false; holder_mark[me] = false; state[me] = ON_TCP; saved_end[me] = 0
  }
}

init {
  atomic { holds[0] = true; state[0] = ON_TCP; run holder(0) }
}
