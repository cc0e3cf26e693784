// What has happened to a socket that the folders above must hear of. A socket collects its news as bits, and
// the handler of notices (link/notices.hpp) takes them.
#pragma once

#include <cstdint>

namespace nearwire::guest {

struct Socket;

struct SocketNews {
  // It has a slot, or would arm its ring but for a thread that waits in the kernel. Call `open_rings` last.
  static constexpr uint8_t kTookSlot = 1;
  // Both rings are sealed, so no bell will ring for it again. Bytes may be unread.
  static constexpr uint8_t kRingsEnded = 2;
  // It has left its slot, or has learnt that no relative has one.
  static constexpr uint8_t kLeftSlot = 4;
  // Its unread bytes are to be reported again, as if they had just arrived.
  static constexpr uint8_t kHasBytes = 8;
  // A transition may be due. Call `settle` first.
  static constexpr uint8_t kUnsettled = 16;

  Socket* socket;  // null if there is no more news. It may have been closed since, or even be a new one
  uint8_t bits;
};

// Needs no lock.
void post_news(Socket& socket, uint8_t bits);

// With process_lock. The caller delivers all the news, and takes until there is none.
SocketNews take_news();
// In the child of a fork.
void forget_news();

}  // namespace nearwire::guest
