// What the agent and a writer's guest may conclude of a reader (journal/proof-of-a-death.md).
//
// The writer has one byte in its ring. The reader may fork, hang up on the agent, half-close and die. Its child
// may move the socket to another descriptor, half-close, read and close. The agent may be late by any amount.
//
// Nobody takes a living reader's socket over, the writer is told of a reset only if no holder is left, and a
// holder that waits gets the byte. The agent vouches for a FIN only if a holder has asked for it.

bit parent_lives = 1, has_hung_up, has_forked, child_holds, has_moved;
bit has_fin;    // the reader's kernel has sent one
bit has_shut;   // and not for its last close
bit is_marked = 1;  // kRingsMark on the reader's socket, for which its child waits
bit has_run = 1, is_frozen, is_sent, is_read;
bit is_dead;    // Desk::kDied

#define IS_HELD (parent_lives || child_holds)
#define IS_REFUSED (is_sent && !is_read && !IS_HELD)

inline recall() {
  d_step { if :: has_run -> is_frozen = 1; is_sent = !is_read; has_run = 0 :: else fi }
}

active proctype parent() {
  do
  :: atomic { !has_forked && !has_hung_up -> has_forked = 1; child_holds = 1 }
  :: has_hung_up = 1
  :: atomic { has_fin = 1; has_shut = 1 }
  :: atomic { parent_lives = 0; has_hung_up = 1; has_fin = has_fin || !child_holds; break }
  :: has_hung_up && !child_holds ->
     atomic { !is_frozen || is_sent -> is_read = 1 };
     break
  od
}

active proctype child() {
end_unborn:
  child_holds;
  if :: has_moved = 1 :: skip fi;
end_idle:
  has_hung_up;
  !is_marked;
  if :: atomic { has_fin = 1; has_shut = 1 } :: skip fi;
  if :: is_sent || is_read -> is_read = 1 :: skip fi;
  atomic { child_holds = 0; has_fin = has_fin || !parent_lives }
}

// The next call of a writer whose ring still looks unread.
active proctype writer() {
end_idle:
  has_hung_up;
  if
  :: recall();
     atomic {
#ifdef BUG_A_FIN_IS_A_DEATH
       if :: has_fin && !is_read -> assert(!IS_HELD) :: else fi
#elif defined(BUG_A_DEATH_IS_A_LOSS)
       if :: has_fin && !is_read && !parent_lives -> assert(!IS_HELD) :: else fi
#else
       if :: has_fin && !is_read && (IS_REFUSED || (!has_forked && (is_dead || !parent_lives))) -> assert(!IS_HELD)
       :: else
       fi
#endif
     }
  :: skip
  fi
}

active proctype agent() {
end_idle:
  has_hung_up;
#ifdef BUG_A_HANG_UP_IS_A_DEATH
  is_dead = 1;
#else
  is_dead = !parent_lives;
#endif
#ifdef BUG_NO_RECALL_BEHIND_A_FIN
  if :: is_dead && has_fin -> is_frozen = 1 :: else -> recall() fi;
#else
  recall();
#endif
  // A loan from a process that has died meanwhile fails, which proves the death.
  atomic { if :: !is_dead && parent_lives -> is_marked = 0 :: else -> is_dead = 1 fi };
  if
  :: is_dead ->
     assert(!parent_lives);  // since a refill follows
#ifdef BUG_LOOK_AT_ONE_NUMBER
     if :: child_holds && !has_moved -> is_marked = 0 :: else fi
#else
     if :: has_forked && child_holds -> is_marked = 0 :: else fi
#endif
  :: else
  fi;
  assert(is_sent || is_read || !IS_HELD)
}

// Fate::kHalfClosed.
active proctype voucher() {
#ifdef BUG_LOOK_FOR_HEIR_BEFORE_FIN
end_idle:
  is_dead && child_holds;
end_no_fin:
  has_fin;
#else
end_idle:
  is_dead && has_fin;
end_no_heir:
  child_holds;
#endif
  assert(has_shut)
}
