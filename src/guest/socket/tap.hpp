// While the process has a tap, every read and write on a socket takes the slow path, and is recorded there
// whether a ring or TCP has carried it. So the other paths need not know of taps.
#pragma once

#include "guest/link/mailbox.hpp"
#include "guest/socket/transfer.hpp"
#include "protocol/wire/tap.hpp"

namespace nearwire::guest {

// With process_lock. `is_wanted` if a reader has asked for a tap.
[[gnu::cold]] void update_tap(bool is_wanted);

// With no lock held. `began` is the time-stamp counter, or 0 for now.
[[gnu::cold]] void record_transfer(Socket& socket, Transfer& transfer, size_t count, bool is_write,
                                   uint64_t began);

// The notice may have come while the call slept.
inline bool may_be_tapped() {
  return is_tapped.load() || (mailbox->notices.load() & wire::kTapNotice) != 0;
}

inline long send_past_tap(Socket& socket, Transfer& transfer) {
  const uint64_t began = is_tapped.load() ? __builtin_ia32_rdtsc() : 0;
  const long result = send(socket, transfer);
  if (result > 0 && may_be_tapped()) record_transfer(socket, transfer, result, true, began);
  return result;
}

inline long receive_past_tap(Socket& socket, Transfer& transfer) {
  const long result = receive(socket, transfer);
  if (result > 0 && may_be_tapped() && (transfer.flags & MSG_PEEK) == 0)
    record_transfer(socket, transfer, result, false, 0);
  return result;
}

}  // namespace nearwire::guest
