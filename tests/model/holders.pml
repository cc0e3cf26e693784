// One socket whose holders fork, write, hand it on, close and die (src/guest/socket/holders.hpp and
// changing_hands.hpp). Each statement outside `atomic` is one access to shared memory or one system call.
// recall.pml has the recall itself, of which only the first and last steps are here.
//
// A fork ends no rings. The child is idle until it uses the socket. It then sets its mark and waits for the
// kRingsMark to go, or takes over from a dead holder. The agent may recall at any moment, or never, and may be
// killed at any step. A close leaves the agent's recall to it. Of that mark only the first byte is here: a child
// that gives up on the second gets the peer's bytes late, and the kRingBytesMark keeps it from skipping any.
//
// Checked: unless the socket has been reset, nobody sends a byte or a FIN past the ring's unread bytes, and
// the rings take bytes only while no other process uses the socket. Bytes in the incoming ring have their mark
// whenever a relative could miss them.
// Assumed: a socket gets no new slot while the agent has it on loan for the last one. After a close, the
// kRecallMark sees to that.
#ifndef PROCESSES
#define PROCESSES 2
#endif
#ifndef SLOTS
#define SLOTS 2
#endif
#define MOST 3

// The slot.
bit sealed = 1;
byte owner;
bit has_unread, has_incoming;
mtype = { RUNNING, WRITER_RECALLS, AGENT_RECALLS };
mtype state;  // of the run, or 0

// The kernel's socket, and its marks.
bit linger, was_reset, is_borrowed, has_outsider;
bit holder_mark[MOST], settled_mark[MOST];
bit rings_mark, bytes_mark, handed_on_mark, recall_mark;

bit holds[MOST], uses[MOST], has_slot[MOST], has_relatives[MOST];
chan kill = [0] of { byte };
#define AGENT MOST
byte born = 1, slots;

#define another(array, me) (array[(me + 1) % MOST] || array[(me + 2) % MOST])
#define is_in_order (!has_unread || was_reset)

inline remove_own_marks() { holder_mark[me] = 0; settled_mark[me] = 0 }

active proctype peer() {
end:
  do
  :: atomic { has_unread && state == RUNNING -> has_unread = 0 }
#ifdef INCOMING
  :: atomic { !sealed && !has_incoming -> has_incoming = 1 }
  :: atomic { has_incoming && has_slot[owner] -> has_incoming = 0 }  // a read, a recall or a refill
#endif
  od
}

// It sets no marks, and knows nothing of rings.
active proctype outsider() {
end:
  atomic { has_outsider && !is_in_order -> assert(false) }
}

inline end_run() {
  if
  :: atomic { state == RUNNING || state == AGENT_RECALLS && !recall_mark -> state = WRITER_RECALLS }
     has_unread = 0;
     linger = 0;
     state = 0
  :: state == 0 -> linger = 0
  fi
}

// src/protocol/wire/slot_marks.hpp
inline remove_spent_marks() {
  atomic {
#ifdef BUG_CLOSE_UNMARKS_A_RUN
    rings_mark = 0;
#endif
    rings_mark = rings_mark && state != 0;
    bytes_mark = bytes_mark && has_incoming
  }
}

inline leave_slot(is_closing) {
  if
  :: has_slot[me] ->
     sealed = 1;
#ifdef BUG_MARK_GOES_BEFORE_RECALL
     rings_mark = 0;
#endif
     if :: end_run() :: is_closing && state == AGENT_RECALLS && recall_mark fi;
     remove_spent_marks();
     has_slot[me] = 0
  :: !has_slot[me]
  fi
}

inline count_others() {
#ifdef BUG_HANDED_ON_FIRST
  is_alone = !handed_on_mark;
  is_alone = is_alone && !another(holder_mark, me)
#else
  is_alone = !another(holder_mark, me);
  is_alone = is_alone && !handed_on_mark
#endif
}

// When the process's offer is answered.
inline take_slot() {
#ifdef BUG_COUNT_BEFORE_MARK
  count_others();
  rings_mark = 1
#else
#ifdef BUG_SLOT_BESIDE_RECALL
  atomic { (!is_borrowed || recall_mark) && !has_incoming -> rings_mark = 1; bytes_mark = 1 }
#else
  atomic { !is_borrowed && !has_incoming -> rings_mark = 1; bytes_mark = 1 }
#endif
  count_others();
#endif
  atomic {
    if
    :: is_alone -> has_slot[me] = 1; owner = me; sealed = 0; state = 0; slots++
    :: else -> rings_mark = 0
    fi;
    is_alone = 0
  }
}

inline take_over() {
#ifndef BUG_TAKE_OVER_A_RUN
  if :: rings_mark && linger -> was_reset = 1 :: else fi;
#endif
  rings_mark = 0
}

inline join() {
  if
  :: uses[me]
  :: !uses[me] ->
#ifndef BUG_LOOK_BEFORE_MARK
     holder_mark[me] = 1;
#endif
     if
     :: !rings_mark
#ifdef BUG_TAKE_OVER_FROM_THE_LIVING
     :: rings_mark -> take_over()
#else
     :: rings_mark && !another(settled_mark, me) && !recall_mark -> take_over()
#endif
#ifdef BUG_CHILD_DOES_NOT_WAIT
     :: skip
#endif
     fi;
     atomic { holder_mark[me] = 1; settled_mark[me] = 1; uses[me] = 1 };
     assert(bytes_mark || !has_incoming)
  fi
}

inline write_to_ring() {
  if
  :: atomic { state == 0 -> state = RUNNING }
     linger = 1
  :: else
  fi;
  atomic {
    if
    :: !sealed ->
       assert(!another(uses, me) && !has_outsider);
#ifdef SHOW_RING_BESIDE_IDLE_CHILD
       assert(!another(holds, me));
#endif
#ifdef SHOW_RING_IN_CHILD
       assert(me == 0);
#endif
       has_unread = 1
    :: else
    fi
  }
}

proctype holder(byte me) {
  bit is_alone;
  {
    do
    :: uses[me] && !has_slot[me] && slots < SLOTS && !was_reset && !another(holder_mark, me) && !handed_on_mark ->
       take_slot()
    :: has_slot[me] && !sealed -> write_to_ring()
    :: join();  // a write to TCP, or a shutdown
       if :: has_slot[me] -> end_run() :: else fi;
       assert(is_in_order)
    :: has_slot[me] && !has_incoming -> leave_slot(false)
    :: born < PROCESSES ->  // fork
#ifndef BUG_PARENT_HAS_NO_MARK
       atomic { if :: !has_relatives[me] -> holder_mark[me] = 1; settled_mark[me] = 1 :: else fi }
#endif
#ifndef BUG_FORK_LEAVES_BYTES_UNMARKED
       atomic { bytes_mark = bytes_mark || has_slot[me] && has_incoming }
#endif
       atomic {
         has_relatives[me] = 1;
         if :: born < PROCESSES -> holds[born] = 1; has_relatives[born] = 1; run holder(born); born++ :: else fi
       }
    :: atomic { uses[me] && has_relatives[me] && !has_slot[me] -> uses[me] = 0; remove_own_marks() }  // for CRIU
#ifdef INCOMING
    :: atomic {  // the same, with a dead peer's bytes
         has_slot[me] && sealed && state == 0 && has_incoming ->
#ifdef BUG_DEPARTURE_UNMARKS_BYTES
         bytes_mark = 0;
#endif
         if :: !has_relatives[me] -> rings_mark = 0; bytes_mark = 0 :: else fi
       }
#endif
    :: skip;  // exec, or passing
#ifndef BUG_HAND_ON_UNMARKED
       handed_on_mark = 1;
#endif
       join();
       leave_slot(false);
       has_outsider = 1;
       break
    :: leave_slot(true);  // close
       break
    od
  } unless { kill?eval(me) };
  atomic {
    remove_own_marks(); holds[me] = 0; uses[me] = 0; has_slot[me] = 0; has_relatives[me] = 0; is_alone = 0;
    assert(another(holds, me) || is_borrowed || linger || is_in_order)
  }
}

active proctype killer() {
end:
  do :: kill!0 :: kill!1 :: kill!2 :: kill!AGENT od
}

active proctype agent() {
end:
  do
  :: atomic { has_slot[owner] -> sealed = 1; is_borrowed = 1 }
     {
       recall_mark = 1;
       if
       :: atomic { state == RUNNING || state == AGENT_RECALLS -> state = AGENT_RECALLS }
          has_unread = 0;
          linger = 0;
          state = 0
       :: state != RUNNING && state != AGENT_RECALLS
       fi;
       if
#ifndef BUG_AGENT_UNMARKS_A_RUN
       :: state != 0
#endif
       :: else -> rings_mark = 0
       fi
     } unless { kill?AGENT };
     atomic { recall_mark = 0; is_borrowed = 0 }
  od
}

init {
  atomic { holds[0] = 1; uses[0] = 1; run holder(0) }
}
