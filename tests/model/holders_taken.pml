/* A holder makes calls on the kernel's socket while a taker has the unread ring bytes handed back
 * (Gate in src/guest/socket/leaving.hpp). Each statement is one access to shared memory or one system call.
 *
 * Checked: no call is made while the socket is taken apart.
 */
bool is_in_call;
bool frozen;
bool has_gate;  /* KeptIntact, or the hand-back that it excludes */
bool is_apart;

active proctype holder() {
  do
  :: if
#ifdef BUG_NO_SECOND_LOOK
     :: !frozen -> is_in_call = true; goto call
#else
     :: !frozen -> is_in_call = true
#endif
     :: else
     fi;
     if
     :: frozen ->
        is_in_call = false;
        atomic { !has_gate -> has_gate = true }
        assert(!is_apart);
        has_gate = false
     :: else ->
call:   assert(!is_apart);
        is_in_call = false
     fi
  od
}

active proctype agent() {
#ifdef BUG_LOOK_BEFORE_FREEZE
  !is_in_call;
  frozen = true;
#else
  frozen = true;
  !is_in_call;
#endif
  atomic { !has_gate -> has_gate = true }
  is_apart = true;
  is_apart = false;
  has_gate = false
}
