/* A parent goes back to rings beside a forked child that has made no call (src/guest/socket/idle_child.hpp).
 * The child may wake at any moment, and the parent may leave its slot, close or be killed at any moment. The agent
 * only reuses slots, so all of this holds while it is frozen or dead. Each statement outside `atomic` is one access
 * to shared memory or one system call. holders.pml has the rest of a fork.
 *
 * Bytes are numbered by their place in the stream. The first was unread at the fork, so both have saved it. The
 * ring holds [consumed, written), and the kernel's queue [queue_head, sent).
 *
 * Checked: the bytes come once and in order; a child that goes on reading gets all that are left; it never
 * touches another connection's slot; and none of its writes overtakes a byte that the parent resends. With
 * -DSHOW_RINGS the verifier shows instead that a child reads the ring of a parent that was killed.
 */
#define BYTES 3

mtype = { OPEN, SHUT, RESUMED, ON_TCP, OWNER, SAVED, GONE };
mtype word = OPEN;  /* in the page that the two share */

/* The slot. */
byte written;
byte consumed;
bool armed;
bool sealed;
bool frozen;
bool is_left;
bool is_anothers;
bool child_has_woken;
bool is_resending;
bool last_byte_is_out;  /* of the parent's outgoing ring, and not yet on TCP */
bool child_has_written;

/* The kernel's socket, and its mark. */
#define NO_MARK 9
byte queue_head = 1;
byte sent = 1;
byte unread_mark = 1;

mtype state[2] = SAVED;
byte saved_end[2] = 1;
byte saved_size[2] = 1;
bool child_is_done;
byte expected;

inline deliver(number) {
  assert(number == expected);
  expected++
}

#define saved_unread ((unread_mark == NO_MARK) -> (saved_size[me]) : unread_mark)

inline take() {
  if
  :: atomic { state[me] == ON_TCP && queue_head < sent -> deliver(queue_head); queue_head++ }
  :: atomic {
       state[me] == SAVED && saved_unread > 0 -> unread_mark = saved_unread; deliver(saved_end[me] - unread_mark); unread_mark--
     }
  :: atomic { state[me] == SAVED && saved_unread == 0 -> state[me] = ON_TCP }
  :: atomic { state[me] == OWNER && !frozen && consumed < written -> deliver(consumed); consumed++ }
  fi
}

inline save() {
  sealed = true;
  frozen = true;
  atomic { saved_end[me] = written; saved_size[me] = written - consumed }
  atomic {
    if
    :: saved_size[me] == 0 -> state[me] = ON_TCP
    :: else -> state[me] = SAVED; unread_mark = saved_unread
    fi
  }
}

inline give_up_tenancy() {
  consumed = written;
  is_left = true
}

active proctype peer() {
end:
  do
  :: atomic {
       sent < BYTES;
       if
       :: armed && !sealed -> written++; queue_head++
       :: else
       fi;
       sent++
     }
  od
}

active proctype agent() {
end:
  atomic { is_left -> is_anothers = true }
}

active proctype killer() {
  state[0] = GONE
}

active proctype parent() provided (state[0] != GONE) {
  byte me = 0;
  bool has_resumed;
  bool may_resend;
  do
  :: take()
  :: state[me] == ON_TCP && !has_resumed && word == OPEN ->
#ifdef BUG_MARK_GOES_FIRST
     unread_mark = NO_MARK;
#endif
#ifdef BUG_STORE_NOT_SWAP
     atomic { word = RESUMED; has_resumed = true }
#else
     atomic { has_resumed = word == OPEN; word = (has_resumed -> RESUMED : word) }
#endif
     if
     :: has_resumed -> unread_mark = NO_MARK; state[me] = OWNER
     :: else
     fi
  :: atomic { state[me] == OWNER && !armed && !sealed && queue_head == sent -> consumed = sent; written = sent; armed = true }
  :: state[me] == OWNER ->  /* a seal, another fork, or a close */
     save();
     atomic {
       is_resending = true;
#ifdef BUG_RESEND_BESIDE_CHILD
       may_resend = true
#else
       may_resend = !child_has_woken
#endif
     }
     if
     :: may_resend -> last_byte_is_out = true; atomic { assert(!child_has_written); last_byte_is_out = false }
     :: true
     fi;
     is_resending = false;
#ifdef BUG_PARENT_LEAVES
     give_up_tenancy()
#endif
  :: has_resumed && state[me] != OWNER && child_is_done && !is_left -> give_up_tenancy()
  od
}

active proctype child() {
  byte me = 1;
  mtype found;
  atomic { found = word; word = SHUT }
  if
  :: found == RESUMED ->
     atomic { assert(!is_anothers); child_has_woken = true }
#ifndef BUG_NO_WAIT_FOR_RESEND
     !is_resending || state[0] == GONE;
#endif
     if
     :: state[0] == GONE && last_byte_is_out -> last_byte_is_out = false  /* it sends that byte */
     :: else
     fi;
#ifdef BUG_OLD_COPY_STAYS
     sealed = true;
#else
     save();
#endif
#ifdef SHOW_RINGS
     assert(state[0] != GONE || saved_size[me] == 0);
#endif
     assert(!is_anothers)
  :: else
  fi;
  child_is_done = true;
  child_has_written = true;
  do
  :: take()
  :: timeout -> assert(expected == BYTES); break
  od
}
