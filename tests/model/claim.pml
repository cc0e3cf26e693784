// The claim of a slot by a connection's two ends, with no agent on the path (journal/birth.md).
// switch.pml has the arming, and recall.pml the steps of a recall. Here each is one step.
//
// The acceptor claims a free slot and opens it under its token. The dialler joins the open slot that has that
// token. Either may leave at any moment, come again, or be killed at any step. The agent seals the channel at
// any moment, ends a dead worker's desk, and has one errand for a socket, which may be late by any length of time.
//
// A byte reaches only its own connection, and comes once unless an end is killed. Nothing is written after the
// channel's seal, or left unread by it. No errand takes the mark of a later slot. A death strands no other
// connection's ring, and costs only the slots that the dead worker had.

#ifndef CONNECTIONS
#define CONNECTIONS 2
#endif
#ifndef SLOTS
#define SLOTS 1
#endif
#ifndef TRIES
#define TRIES 1
#endif

#define DIALLER 0
#define ACCEPTOR 1
#ifndef WRITER
#define WRITER DIALLER
#endif

#define LEFT 0
#define AWAITED 1
#define ATTACHED 2

// Connections count from 1, and a connection's number is also its token, its cookies and its desks.
typedef Slot {
  byte token, desk[2]; bit open;  // the cell, which is one word
  byte hold, cookie; bit borrowed;  // the writer's end
  bit sealed, armed;
  byte unread;  // whose byte the ring has, or 0
}
Slot slots[SLOTS];
#define S slots[s]
byte slots_used;
bit closed;  // the header's word that no claim may follow

bit is_sealed;  // the agent has finished, and may confirm a departure
byte owed[CONNECTIONS + 1];  // written, and not yet delivered
bit mark[CONNECTIONS + 1];   // kRingsMark of the writer's socket
byte killed, finished;       // 2 * connection + role, and a count of guests

inline deliver(connection) { assert(S.unread == connection); owed[connection]--; S.unread = 0 }
#define is_dead(connection, role) (killed == 2 * (connection) + (role))
#define is_vacant(role) (S.desk[role] == 0 || is_dead(S.desk[role], role))

inline vacate(role) {
#ifdef BUG_FIRST_TO_LEAVE_FREES
  d_step { S.desk[DIALLER] = 0; S.desk[ACCEPTOR] = 0; S.open = 0 }
#else
  d_step { S.desk[role] = 0; S.open = 0 }
#endif
}

inline prepare() {
  if :: d_step { slots_used <= s -> slots_used = s + 1 } :: slots_used > s fi;
#ifdef BUG_LOOK_BEFORE_RESET
  has_slot = !closed;
#endif
  d_step { assert(S.unread == 0); S.sealed = 0; S.armed = 0 }
  S.cookie = c;
  S.hold = AWAITED;
#if defined(BUG_NO_LOOK_AT_HEADER)
  has_slot = 1
#elif !defined(BUG_LOOK_BEFORE_RESET)
  has_slot = !closed
#endif
}

inline claim() {
  atomic {
    has_cell = S.desk[DIALLER] == 0 && S.desk[ACCEPTOR] == 0;
    if
    :: has_cell ->
       S.token = c; S.desk[ACCEPTOR] = c;
#ifdef BUG_OPEN_BEFORE_RESET
       S.open = 1
#else
       S.open = 0
#endif
    :: else
    fi
  }
  if
  :: has_cell ->
#ifdef BUG_CLAIM_A_BORROWED_SLOT
     prepare();
#else
     if :: !S.borrowed -> prepare() :: else fi;
#endif
     if :: has_slot -> S.open = 1 :: else -> vacate(ACCEPTOR) fi;
     has_cell = 0
  :: else
  fi
}

inline join() {
#ifdef BUG_JOIN_WITHOUT_SWAP
  has_slot = S.open && S.token == c;
  if :: has_slot -> d_step { S.desk[DIALLER] = c; S.open = 0 } :: else fi
#else
  atomic {
#ifdef BUG_JOIN_ANY_TOKEN
    has_slot = S.open;
#else
    has_slot = S.open && S.token == c;
#endif
    if :: has_slot -> S.desk[DIALLER] = c; S.open = 0 :: else fi
  }
#endif
}

inline write() {
  mark[c] = 1;
  S.hold = ATTACHED;
  atomic {
    if
    :: S.armed && !S.sealed -> assert(!is_sealed && mark[c] && S.unread == 0); S.unread = c; owed[c]++
    :: true
    fi
  }
  S.sealed = 1;
  atomic { if :: S.unread != 0 -> deliver(c) :: else fi }
  mark[c] = 0;
  S.hold = LEFT;
  // The guest waits only so long for a loan to end.
#ifndef BUG_CLAIM_WHILE_ON_LOAN
  may_be_on_loan = S.borrowed
#endif
}

inline read() {
  S.armed = 1;
  atomic { if :: S.unread != 0 -> deliver(c) :: true fi }
  S.sealed = 1
}

proctype guest(byte c; bit role) {
  byte s, tries;
  bit has_cell, has_slot, may_be_on_loan;
  {
    do
    :: tries < TRIES && !may_be_on_loan ->
       atomic { tries++; if :: s = 0 :: s = SLOTS - 1 fi }
       if :: role == ACCEPTOR -> claim() :: else -> join() fi;
       if
       :: has_slot ->
          if :: role == WRITER -> write() :: else -> read() fi;
          vacate(role);
          has_slot = 0
       :: else
       fi
    :: else -> break
    od
  } unless { is_dead(c, role) }
  finished++
}

// The agent counts itself in, and then looks whether the end is still that socket's.
inline errand(c) {
#ifdef BUG_LOOK_BEFORE_LOAN
  is_lent = S.hold == ATTACHED && S.cookie == c;
  S.borrowed = 1;
#else
  S.borrowed = 1;
#ifdef BUG_LEND_AN_AWAITED_END
  is_lent = S.hold != LEFT;
#else
  is_lent = S.hold == ATTACHED;
#endif
#ifndef BUG_NO_COOKIE_CHECK
  is_lent = is_lent && S.cookie == c;
#endif
#endif
  if
  :: is_lent && !is_dead(c, WRITER) ->
#ifndef BUG_SEAL_ONLY_BEFORE_LOAN
     S.sealed = 1;
#endif
     atomic { if :: S.unread != 0 -> assert(S.sealed); deliver(c) :: else fi }
     mark[c] = 0
  :: else
  fi;
  d_step { S.borrowed = 0; is_lent = 0 }
}

proctype agent() {
  byte s, c;
  bit is_lent;
  if
  :: true ->  // a ring stands still, or a holder has asked
     atomic { if :: s = 0 :: s = SLOTS - 1 fi; c = S.cookie }
     if :: c != 0 -> S.sealed = 1; errand(c) :: else fi
  :: true ->  // a VM departs
#ifndef BUG_CLOSE_AFTER_SEALING
     closed = 1;
#endif
     do
     :: s < slots_used -> S.sealed = 1; c = S.cookie; errand(c); s++
     :: else -> break
     od;
     closed = 1;
     d_step {
       is_sealed = 1;
       for (s : 0 .. SLOTS - 1) { assert(S.unread == 0) }
     }
  :: true ->  // a worker dies. It stays in its cells, so nobody takes those slots again
     if :: killed = 2 + DIALLER :: killed = 2 + ACCEPTOR fi;
     for (s : 0 .. SLOTS - 1) {
       if
       :: S.desk[killed % 2] == 1 ->
          S.sealed = 1;
#ifdef BUG_DEAD_IS_CLEARED_FROM_CELLS
          vacate(killed % 2);
#endif
          // The search for heirs takes any length of time, and then the run is stranded.
          d_step { assert(S.token == 1); if :: killed % 2 == WRITER -> S.hold = LEFT :: else fi }
       :: else
       fi
     }
  fi;
  finished == 2 * CONNECTIONS;
  d_step {
    for (s : 0 .. SLOTS - 1) { assert(is_vacant(DIALLER) && is_vacant(ACCEPTOR)) }
    for (c : 1 .. CONNECTIONS) { assert(owed[c] == 0 || is_dead(c, WRITER)) }
  }
}

init {
  byte c;
  atomic {
    for (c : 1 .. CONNECTIONS) { run guest(c, DIALLER); run guest(c, ACCEPTOR) }
    run agent()
  }
}
