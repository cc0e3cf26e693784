// The short ring paths, for the read and write families. Each does the whole call, or does nothing and
// returns kSlowPath. The thread's note names the call's descriptor, which has a word.
//
// They take no reference to the socket. A call takes its direction's turn, and then reads the word again:
// whoever closes a socket or changes its state rewrites the word first, and takes the turns afterwards.
#pragma once

#include "guest/sys/call.hpp"
#include "guest/sys/thread.hpp"

namespace nearwire::guest {

long try_short_read(const Call& call, Thread& thread) asm("nearwire_try_short_read");
long try_short_write(const Call& call, Thread& thread) asm("nearwire_try_short_write");

}  // namespace nearwire::guest
