// Keeps a Go program's threads from parking while its peers wait for a core.
//
// A Go thread that finds no work parks on a futex, and the thread that next finds several ready connections
// wakes it. That costs more than a request does on rings. So a thread that is about to run out of ring
// traffic first lets others have its core, which is usually enough for a peer to send more. On an idle core
// this costs one system call.
#pragma once

#include "guest/guest.hpp"

namespace nearwire::raw {

// For each thread.
struct NetpollerState {
  long unserved;  // of the connections that its last poll found. 0 once it has yielded for them
  int64_t empty_read_at;
};

// `release` is the N of Go 1.N, or 0 if it is old or unknown.
void follow_netpoller(int release);

// guest::dispatch, and then that yield if it is due.
long dispatch_and_give_way(const guest::Call& call);

}  // namespace nearwire::raw
