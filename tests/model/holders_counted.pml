/* A socket that has changed hands takes a slot on the kernel's count of its references
 * (src/guest/socket/holders.hpp). The agent reads that count once, at some moment between the offer and the slot,
 * while the program's other threads and any stranger carry on.
 *
 * A reference is a descriptor or an epoll registration: the two are counted apart, by the same rule. A stranger is
 * another process, or a message in a Unix socket's queue. It gets a reference only from somebody who has one.
 *
 * Checked: no stranger has a reference while the socket has a slot. With -DSHOW_RINGS the verifier shows instead
 * that it can get one.
 */
#define MOST 3

byte own = 1;        /* as the kernel counts them */
byte known = 1;      /* as the guest's table does */
byte strangers = 1;
byte children;       /* rises before and after each fork or spawn */
byte held_off;
bool is_barred;
bool has_slot;

bool is_offered;
bool is_confirmed;
byte stated;         /* in the offer */
byte claimed;        /* the guest's memory of that, or 0 */
byte claimed_at;

active proctype offerer() {
end:
  do
  :: atomic {
       !is_offered && !has_slot && !is_barred && held_off == 0 ->
       is_offered = true; stated = known; claimed = known; claimed_at = children
     }
  :: atomic {
       is_offered && is_confirmed ->
       has_slot = !is_barred && claimed != 0;
#ifndef BUG_NO_SECOND_COUNT
       has_slot = has_slot && claimed == known;
#endif
#ifndef BUG_IGNORE_CHILDREN
       has_slot = has_slot && claimed_at == children;
#endif
       has_slot = has_slot && held_off == 0;
       is_offered = false; is_confirmed = false
     }
  od
}

active proctype agent() {
end:
  do
  :: atomic { is_offered && !is_confirmed -> is_confirmed = own + strangers == stated; is_offered = is_confirmed }
  od
}

active [2] proctype program() {
end:
  do
  :: atomic {  /* dup, or EPOLL_CTL_ADD */
       own < MOST -> own++; known++;
#ifndef BUG_CLAIM_OUTLIVES_A_GAIN
       claimed = 0
#endif
     }
#ifdef BUG_CLOSE_BEFORE_TABLE
  :: atomic { own > 1 -> own-- }; known--
#else
  :: atomic { known > 1 -> known-- }; own--
#endif
  :: atomic { children < 4 -> children++; held_off++; has_slot = false }
     atomic { strangers < MOST -> strangers++ }
     atomic { children++; held_off-- }
  :: atomic {  /* sendmsg, which the program makes after the guest has returned */
       has_slot = false; claimed = 0;
#ifndef BUG_SENDER_OFFERS
       is_barred = true
#endif
     }
     atomic { strangers < MOST -> strangers++ }
  od
}

active proctype stranger() {
end:
  do
  :: atomic { strangers > 0 && strangers < MOST -> strangers++ }  /* dup, fork, or MSG_PEEK */
  :: atomic { strangers > 0 -> strangers-- }
  od
}

active proctype referee() {
#ifdef SHOW_RINGS
  assert(!has_slot)
#else
  assert(!has_slot || strangers == 0)
#endif
}
