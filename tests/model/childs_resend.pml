/* A waking child resends the last byte of its parent's ring (src/guest/socket/last_byte.hpp), while the parent
 * still holds the socket. The parent may write, and once it has proof or has given up, it may shut down or let
 * anybody write. The child may be killed at any moment. Each statement outside `atomic` is one access to shared
 * memory or one system call.
 *
 * Checked: nothing is sent while that byte is out, unless the connection has been reset; only a death resets it;
 * and a parent that makes no call never keeps the child from resending.
 */
bool is_writing;
bool child_is_barred;
bool child_is_resending;
bool child_is_dead;  /* so its mark has gone */

bool has_proof;
bool byte_is_out;
bool is_followed;  /* on TCP */
bool is_reset;
bool parent_has_called;

inline await_child() {
  !child_is_resending || child_is_dead;
  is_reset = is_reset || child_is_resending;
  assert(!is_reset || child_is_dead)
}

inline send() {
  atomic { assert(!byte_is_out || is_reset); is_followed = true }
}

active proctype reader() {
  has_proof = true
}

active proctype killer() {
  child_is_dead = true
}

inline look_for_child() {
  if
  :: child_is_resending -> await_child()
  :: else
  fi
}

active proctype parent() {
  parent_has_called = true;
  do
  :: true ->
#ifndef BUG_WRITE_IS_NOT_SHOWN
     is_writing = true;
#endif
     look_for_child();
     if
     :: send()
     :: true  /* the kernel refuses */
     fi;
     is_writing = false
  :: has_proof -> break
  :: true ->
#ifndef BUG_CHILD_IS_NOT_BARRED
     child_is_barred = true;
#endif
     break
  od;
  look_for_child();
  send()
}

active proctype child() provided (!child_is_dead) {
  bool may_resend;
  atomic { child_is_resending = true; may_resend = !is_writing && !child_is_barred }
#ifndef BUG_PROOF_IS_NOT_READ_AGAIN
  may_resend = may_resend && !has_proof;
#endif
  may_resend = may_resend && !is_followed;
  assert(may_resend || has_proof || parent_has_called);
  if
  :: may_resend -> byte_is_out = true; byte_is_out = false
  :: else
  fi;
  child_is_resending = false
}
