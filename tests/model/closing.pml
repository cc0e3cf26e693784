/* A close, an exit, an exec that may fail, or a shutdown, beside a forked child that is idle (guest/socket/unread_close.hpp).
 *
 * The socket has one incoming byte in its ring. Its recall may come at any time, or never, and the closer waits for nobody.
 * With FULL it has an outgoing byte instead, for which its kernel has no room until the peer reads.
 * The peer must meet a reset exactly where TCP would send one. Each BUG_ plants a fault.
 */

mtype = { IN_RING, IN_KERNEL, READ, NONE, FIN, RESET };

#ifdef FULL
mtype incoming = READ, outgoing = IN_RING;
bool linger = true; /* the run's */
#else
mtype incoming = IN_RING, outgoing = READ;
bool linger = false;
#endif

mtype sent = NONE;
byte holders = 1;
bool has_relatives, childs_mark, unread_mark, reset_is_fin, child_has_failed;
bool shut_both, owes_shutdown;

inline kernel_close() {
  atomic {
    holders--;
    if
    :: holders == 0 ->
      sent = (linger || incoming == IN_KERNEL -> RESET : FIN);
#ifdef FULL
      /* The reader takes the rest in place behind a reset. A FIN must not pass it. */
      assert(sent == RESET || outgoing != IN_RING);
      assert(sent == FIN || (reset_is_fin && !child_has_failed))
#else
      assert((sent == RESET) == (incoming != READ))
#endif
    :: else
    fi
  }
}

inline take_back() {
  linger = false;
  unread_mark = false
}

inline reset_if_unread() {
  if
#ifdef BUG_NO_RESET_WITH_RELATIVES
  :: incoming == IN_RING && !has_relatives ->
#else
  :: incoming == IN_RING && !childs_mark ->
#endif
    unread_mark = true;
    linger = true;
    if
#if defined(BUG_NO_SECOND_LOOK)
    :: false
#elif defined(BUG_NO_SECOND_LOOK_AT_BYTES)
    :: childs_mark -> take_back()
#else
    :: childs_mark || incoming != IN_RING -> take_back()
#endif
    :: else
    fi
  :: else
  fi
}

proctype child() {
  if
  :: skip /* It never uses the socket. */
  :: childs_mark = true;
end_wait:
    if
    :: incoming != IN_RING && outgoing != IN_RING
    :: reset_is_fin -> child_has_failed = true /* Nobody recalls such a ring. */
    fi;
#ifndef BUG_CHILD_KEEPS_RESET
    if
    :: unread_mark -> take_back()
    :: else
    fi;
#endif
    if
    :: atomic { incoming == IN_KERNEL -> incoming = READ }
    :: skip
    fi
  fi;
  atomic { childs_mark = false; kernel_close() }
}

/* The peer or the agent, for the incoming byte. */
proctype recaller() {
end:
  atomic {
    incoming == IN_RING && holders > 0 ->
    assert(!shut_both); /* The kernel would answer with a reset. */
    incoming = IN_KERNEL
  }
}

inline read_and_settle() {
  incoming = READ;
  if
  :: owes_shutdown -> shut_both = true
  :: else
  fi
}

inline end_own_run() {
  if
  :: outgoing != IN_RING
#if defined(BUG_GIVE_UP_WITHOUT_ROOM)
  :: outgoing == IN_RING
#elif defined(BUG_PROOF_BESIDE_HEIR)
  :: outgoing == IN_RING -> reset_is_fin = true
#else
  :: outgoing == IN_RING && !has_relatives -> reset_is_fin = true
#endif
  :: outgoing == IN_RING -> outgoing = IN_KERNEL; linger = false /* There was room at last. */
  fi
}

init {
  if
  :: skip
  :: has_relatives = true /* The child has long ended. */
  :: atomic { has_relatives = true; holders++; run child() }
  fi;
  run recaller();
#ifndef FULL
  if
  :: skip
  :: true -> reset_if_unread(); /* An exec fails. */
#ifndef BUG_FAILED_EXEC_KEEPS_RESET
    take_back();
#endif
  :: true -> atomic {
#ifdef BUG_SHUT_AT_ONCE
      shut_both = true
#else
      if
      :: incoming == IN_RING -> owes_shutdown = true
      :: else -> shut_both = true
      fi
#endif
    }
  fi;
  if
  :: atomic { read_and_settle() }
  :: skip
  fi;
#endif
  end_own_run();
  reset_if_unread();
  kernel_close()
}
