/* Pairing, departure and the agent's recovery (src/protocol/wire/messages.hpp), for one connection between two VMs.
 *
 * At any moment VM 1 may leave and come back, the agent may be killed and restarted, and the connection may be
 * reset and made anew on the same 4-tuple, which each guest notices in its own time. A guest's steps may be
 * delayed without limit, which covers a freeze. Messages that were queued outlive their sender.
 *
 * Checked: no guest uses an unsealed channel while the VMs are apart; the two ends of a slot are the two ends
 * of one connection; and once the disturbances stop, the connection is on a live channel.
 */
#ifndef DISTURBANCES
#define DISTURBANCES 3
#endif
#define CHANNELS (DISTURBANCES + 2)
#define NONE 255

mtype = { Offer, Mapped, Grant, Attach, Refuse };

chan to_agent[2] = [4] of { mtype, byte };        /* a socket's cookie, or a channel */
chan to_guest[2] = [4] of { mtype, byte, byte };  /* a channel and a cookie */

byte disturbances;
byte cookie_now;  /* what sock_diag would answer for the 4-tuple */
bool departing;   /* the agent's state on disk */
bool apart;

/* Shared memory. Channel 0 is "none". */
bool sealed[CHANNELS + 1];
byte channels_made;

/* Guests. */
byte cookie[2];
bool connected[2];  /* it has a session, as far as it knows */
bool hung_up[2];    /* Mailbox::kHungUp */
bool offered[2];
byte mapped[2];     /* a bit a channel: what /proc/PID/map_files shows */
byte attached[2];
bool left[CHANNELS + 1];

/* The agent's memory. */
byte offer[2] = NONE;
byte known;     /* a bit a channel */
byte granting;  /* the channel that waits for Mapped */
bool confirmed[2];
byte c;

#define bit(channel) (1 << (channel))
#define live(side) (attached[side] != 0 && !sealed[attached[side]])
#define in_session(side) (connected[side] && !hung_up[side])

inline check_safety() {
  assert(!apart || (!live(0) && !live(1)));
  assert(attached[0] == 0 || attached[0] != attached[1] || cookie[0] == cookie[1])
}

inline leave_slot(side) {
  left[attached[side]] = attached[side] != 0;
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
  :: atomic { !connected[side] && !(side == 1 && departing) -> connected[side] = true; hung_up[side] = false }
  :: atomic { connected[side] && hung_up[side] && empty(to_guest[side]) ->
       connected[side] = false;
       offered[side] = attached[side] != 0 }
  :: atomic { in_session(side) && !offered[side] && cookie[side] == cookie_now && nfull(to_agent[side]) ->
       offered[side] = true;
       to_agent[side]!Offer, cookie[side] }
  :: atomic { to_guest[side]?Grant, channel, _ ->
       mapped[side] = mapped[side] | bit(channel);
       if
       :: in_session(side) -> to_agent[side]!Mapped, channel
       :: else
       fi;
       channel = 0 }
  :: atomic { to_guest[side]?Attach, channel, token ->
       if
       :: token == cookie[side] && attached[side] == 0 -> attached[side] = channel
       :: else -> left[channel] = true
       fi;
       channel = 0;
       token = 0;
       check_safety() }
  :: atomic { to_guest[side]?Refuse, _, token -> offered[side] = offered[side] && token != cookie[side]; token = 0 }
  :: atomic { attached[side] != 0 && (sealed[attached[side]] || left[attached[side]]) -> leave_slot(side) }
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

inline give_slot() {
  to_guest[0]!Attach, granting, offer[0];
  to_guest[1]!Attach, granting, offer[1];
  offer[0] = NONE;
  offer[1] = NONE;
  granting = 0
}

inline hang_up(side) {
  hung_up[side] = connected[side];
  offer[side] = NONE;
  drain(to_agent[side])
}

inline take_message(side) {
  if
  :: to_agent[side]?Offer, offer[side]
  :: to_agent[side]?Mapped, c -> confirmed[side] = confirmed[side] || c == granting; c = 0
  fi
}

#ifdef BUG_NO_COOKIE_CHECK
#define genuine(side) true
#else
#define genuine(side) (offer[side] == cookie_now)
#endif
#define both_offer (offer[0] != NONE && offer[1] != NONE)
#define room (len(to_guest[0]) < 2 && len(to_guest[1]) < 2)

/* One thread, so pairing, sealing and departures have one order. */
active proctype agent() {
end:
  do
  :: atomic { nempty(to_agent[0]) -> take_message(0) }
  :: atomic { nempty(to_agent[1]) -> take_message(1) }
  :: atomic { both_offer && room && !genuine(0) -> refuse(0) }
  :: atomic { both_offer && room && !genuine(1) -> refuse(1) }
  :: atomic { both_offer && room && genuine(0) && genuine(1) && granting == 0 ->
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
  :: atomic { both_offer && room && genuine(0) && genuine(1) && granting != 0 && confirmed[0] && confirmed[1] ->
       give_slot() }

  /* VM 1 departs. */
  :: atomic { disturbances < DISTURBANCES && !departing ->
       disturbances++;
       departing = true;
       for (c : 1 .. CHANNELS) {
         sealed[c] = sealed[c] || (known & bit(c)) != 0
       }
       c = 0;
       known = 0;
       granting = 0;
#ifndef BUG_PAIR_WHILE_DEPARTING
       hang_up(1)
#endif
     }
  :: atomic { departing && !apart -> apart = true; check_safety() }
  :: atomic { apart -> apart = false; departing = false }

  /* It is killed, and rebuilds its state from the guests' mappings before it does anything else. */
  :: atomic { disturbances < DISTURBANCES ->
       disturbances++;
       granting = 0;
#ifdef BUG_NO_RECOVERY
       known = 0;
#else
       known = mapped[0] | mapped[1];
#endif
#ifdef BUG_NO_HANG_UP_AFTER_RESTART
       offer[0] = NONE;
       offer[1] = NONE
#else
       hang_up(0);
       hang_up(1)
#endif
     }
  :: atomic { disturbances < DISTURBANCES -> disturbances++; cookie_now++ }

  :: timeout -> assert(live(0) && attached[0] == attached[1]); break
  od
}
