/* Pairing, departure and the agent's recovery (src/protocol/wire/messages.hpp), for one connection between two VMs.
 *
 * At any moment VM 1 may leave and come back, and the connection may be reset and made anew on the same 4-tuple,
 * which each guest notices in its own time. The agent may be killed at any moment too: between the two Attach
 * messages of one slot, half-way through a departure, or while it recovers from the last kill. Its successor looks
 * at one guest's mappings and then at the other's, adopts the channels that both have, and seals the rest. A
 * guest's steps may be delayed without limit, which covers a freeze. Messages that were queued outlive their sender.
 *
 * Checked: no guest uses an unsealed channel while the VMs are apart; the two ends of a slot are the two ends of
 * one connection; a kill never seals a channel on which both ends are running; and once the disturbances stop, the
 * connection is on a live channel, and the agent knows every unsealed channel that a guest has mapped.
 */
#ifndef DISTURBANCES
#define DISTURBANCES 3
#endif
#define CHANNELS (DISTURBANCES + 2)
#define NONE 255

mtype = { Hello, Offer, Mapped, Grant, Attach, Refuse };

chan to_agent[2] = [4] of { mtype, byte };        /* a socket's cookie, or a channel */
chan to_guest[2] = [4] of { mtype, byte, byte };  /* a channel and a cookie */

byte disturbances;
byte cookie_now;  /* what sock_diag would answer for the 4-tuple */
bool departing;   /* the agent's state on disk */
bool apart;

/* Shared memory, a bit a channel. Channel 0 is "none", and each channel has one slot. */
byte sealed;
byte given;        /* the agent has written the slot's tenancies */
byte answered[2];  /* that side's End is no longer Hold::kGranted */
byte left;         /* either side's has kLeft */
byte channels_made;

/* Guests. */
byte cookie[2];
bool connected[2];  /* it has a session, as far as it knows */
bool closed[2];     /* the agent's end of that session is closed */
bool told[2];       /* Mailbox::kHungUp, without which an idle guest does not look */
bool offered[2];
byte mapped[2];     /* what /proc/PID/map_files shows */
byte attached[2];

/* The agent's memory. */
byte offer[2] = NONE;
byte known;
byte unreviewed[2];  /* adopted channels whose side has not called yet */
byte granting;       /* the channel that waits for Mapped */
bool confirmed[2];
byte recovering;     /* how many guests' mappings it has yet to look at */
byte seen;           /* the first guest's */
byte running;        /* for the check alone: the channel on which both ends ran when the agent was killed */
byte c;

#define bit(channel) (1 << (channel))
#define has(set, channel) ((set & bit(channel)) != 0)
#define live(side) (attached[side] != 0 && !has(sealed, attached[side]))
#define in_session(side) (connected[side] && !closed[side])

inline check_safety() {
  assert(!apart || (!live(0) && !live(1)));
  assert(attached[0] == 0 || attached[0] != attached[1] || cookie[0] == cookie[1])
}

inline leave_slot(side) {
  left = (attached[side] != 0 -> left | bit(attached[side]) : left);
  attached[side] = 0;
  offered[side] = false
}

inline drain(queue) {
  do
  :: queue?_, _
  :: empty(queue) -> break
  od
}

active [2] proctype guest() {
  byte side = _pid;
  byte channel, token;
end:
  do
  :: atomic { !connected[side] && !(side == 1 && departing) ->
       connected[side] = true;
       closed[side] = false;
       to_agent[side]!Hello, 0 }
  /* It reads all that the old session holds before it calls again, and keeps its channels. */
  :: atomic { connected[side] && closed[side] && told[side] && empty(to_guest[side]) ->
       connected[side] = false;
       told[side] = false;
       offered[side] = attached[side] != 0 }
  :: atomic { in_session(side) && !offered[side] && cookie[side] == cookie_now && len(to_agent[side]) < 3 ->
       offered[side] = true;
       to_agent[side]!Offer, cookie[side] }
  :: atomic { to_guest[side]?Grant, channel, _ ->
       if
       :: in_session(side) -> mapped[side] = mapped[side] | bit(channel); to_agent[side]!Mapped, channel
       :: else ->
#if defined(BUG_KEEP_AN_UNANSWERED_GRANT) || defined(BUG_ENABLE_BEFORE_MAPPED)
          mapped[side] = mapped[side] | bit(channel);
#endif
          skip
       fi;
       channel = 0 }
  :: atomic { to_guest[side]?Attach, channel, token ->
       answered[side] = answered[side] | bit(channel);
       if
       :: has(mapped[side], channel) && token == cookie[side] && attached[side] == 0 -> attached[side] = channel
       :: else -> left = left | bit(channel); offered[side] = offered[side] && (attached[side] != 0 || token != cookie[side])
       fi;
       channel = 0;
       token = 0;
       check_safety() }
  :: atomic { to_guest[side]?Refuse, _, token -> offered[side] = offered[side] && token != cookie[side]; token = 0 }
  :: atomic { attached[side] != 0 && (has(sealed, attached[side]) || has(left, attached[side])) -> leave_slot(side) }
  :: atomic { cookie[side] != cookie_now -> leave_slot(side); cookie[side] = cookie_now }
  od
}

inline refuse(side) {
  if
  :: offer[side] != NONE && in_session(side) -> to_guest[side]!Refuse, 0, offer[side]
  :: else
  fi;
  offer[side] = NONE
}

inline begin_giving_slot() {
  given = given | bit(granting);
  to_guest[0]!Attach, granting, offer[0]
}

inline give_slot() {
  begin_giving_slot();
  to_guest[1]!Attach, granting, offer[1];
  offer[0] = NONE;
  offer[1] = NONE;
  granting = 0
}

inline close_session(side) {
  closed[side] = connected[side];
  offer[side] = NONE;
  drain(to_agent[side])
}

/* A guest that calls has read every Attach that the dead agent sent it. A slot that it has not answered by then,
 * it never will. */
inline review_slots(side) {
#ifdef BUG_ADOPT_ONLY_WHEN_CALLED
  known = known | unreviewed[side];
#endif
#ifndef BUG_NO_REVIEW_OF_SLOTS
  left = left | (unreviewed[side] & given & ~answered[side]);
#endif
  unreviewed[side] = 0
}

inline take_message(side) {
  if
  :: to_agent[side]?Hello, _ -> review_slots(side)
  :: to_agent[side]?Offer, offer[side]
  :: to_agent[side]?Mapped, c -> confirmed[side] = confirmed[side] || c == granting; c = 0
  fi
}

inline be_killed() {
  disturbances++;
  running = (live(0) && attached[0] == attached[1] -> attached[0] : 0);
  close_session(0);
  close_session(1);
  granting = 0;
  known = 0;
  seen = 0;
  unreviewed[0] = 0;
  unreviewed[1] = 0;
  recovering = 2
}

inline adopt() {
  c = seen & mapped[1] & ~sealed;
#ifdef BUG_SEAL_EVERYTHING
  c = 0;
#endif
#ifndef BUG_NO_RECOVERY
  sealed = sealed | ((seen | mapped[1]) & ~c);
  unreviewed[0] = c;
  unreviewed[1] = c;
#ifndef BUG_ADOPT_ONLY_WHEN_CALLED
  known = c;
#endif
#endif
  assert(running == 0 || !has(sealed, running));
#ifndef BUG_NO_HANG_UP_AFTER_RESTART
  told[0] = true;
  told[1] = true;
#endif
  c = 0;
  seen = 0;
  running = 0
}

#ifdef BUG_NO_COOKIE_CHECK
#define genuine(side) true
#else
#define genuine(side) (offer[side] == cookie_now)
#endif
#define both_offer (offer[0] != NONE && offer[1] != NONE)
#define room (len(to_guest[0]) < 2 && len(to_guest[1]) < 2)
#define can_pair (both_offer && room && genuine(0) && genuine(1))
#define is_mapped (granting != 0 && confirmed[0] && confirmed[1])
#define may_disturb (disturbances < DISTURBANCES)

/* One thread, so pairing, sealing and departures have one order. None of them comes before the recovery ends. */
active proctype agent() {
end:
  do
  :: atomic { recovering == 2 -> seen = mapped[0]; recovering-- }
  :: atomic { recovering == 1 -> adopt(); recovering-- }

  :: atomic { !recovering && nempty(to_agent[0]) -> take_message(0) }
  :: atomic { !recovering && nempty(to_agent[1]) -> take_message(1) }
  :: atomic { both_offer && room && !genuine(0) -> refuse(0) }
  :: atomic { both_offer && room && !genuine(1) -> refuse(1) }
  :: atomic { can_pair && granting == 0 ->
       channels_made++;
       assert(channels_made <= CHANNELS);
       granting = channels_made;
       known = known | bit(granting);
       confirmed[0] = false;
       confirmed[1] = false;
       to_guest[0]!Grant, granting, 0;
       to_guest[1]!Grant, granting, 0;
#ifdef BUG_ENABLE_BEFORE_MAPPED
       give_slot()
#endif
     }
  :: atomic { can_pair && is_mapped -> give_slot() }

  /* VM 1 departs. */
  :: atomic { may_disturb && !recovering && !departing ->
       disturbances++;
       departing = true;
       sealed = sealed | known;
       known = 0;
       granting = 0;
#ifndef BUG_PAIR_WHILE_DEPARTING
       close_session(1);
       told[1] = true
#endif
     }
  :: atomic { departing && !apart -> apart = true; check_safety() }
  :: atomic { apart -> apart = false; departing = false }

  :: atomic { may_disturb -> be_killed() }
  :: atomic { may_disturb && can_pair && is_mapped -> begin_giving_slot(); be_killed() }
  /* A departure is recorded last, so the successor takes this VM to be here still. */
  :: atomic { may_disturb && !recovering && !departing -> sealed = sealed | known; be_killed() }
  :: atomic { may_disturb -> disturbances++; cookie_now++ }

  :: timeout ->
       assert(live(0) && attached[0] == attached[1]);
       assert(((mapped[0] | mapped[1]) & ~sealed & ~known) == 0);
       break
  od
}
