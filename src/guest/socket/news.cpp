#include "guest/socket/news.hpp"

#include "guest/link/notices.hpp"
#include "guest/socket/socket.hpp"

namespace nearwire::guest {
namespace {

// A socket is in one of these lists exactly while its `news` has kListed. Any thread pushes on the first, and
// the holder of process_lock moves that whole list to the second.
constexpr uint8_t kListed = 128;
Atomic<Socket*> posted;
Socket* collected;

// The child of a vfork may be killed between the two steps of `list`, so it leaves them to `take_news`.
Atomic<bool> has_unlisted;

void list(Socket& socket, uint8_t bits) {
  if ((socket.news.fetch_or(bits | kListed) & kListed) != 0) return;
  socket.next_with_news = posted.load();
  while (!posted.compare_exchange(socket.next_with_news, &socket)) {
  }
}

}  // namespace

void post_news(Socket& socket, uint8_t bits) {
  if (in_vfork_child(front::this_thread())) {
    socket.news.fetch_or(bits);
    has_unlisted.store(true);
  } else {
    list(socket, bits);
  }
  post_notice(wire::Mailbox::kSocketNews);
}

SocketNews take_news() {
  if (has_unlisted.load() && has_unlisted.exchange(false)) {
    for (Socket& socket : sockets) {
      if (socket.news.load() != 0) list(socket, 0);
    }
  }
  if (collected == nullptr && posted.load() != nullptr) collected = posted.exchange(nullptr);
  Socket* socket = collected;
  if (socket == nullptr) return {};
  collected = socket->next_with_news;
  return {socket, static_cast<uint8_t>(socket->news.exchange(0) & ~kListed)};
}

// Another thread may have been between its two steps, so the lists are not to be believed.
void forget_news() {
  posted.store(nullptr);
  collected = nullptr;
  for (Socket& socket : sockets) {
    if (socket.news.load() != 0) socket.news.store(0);
  }
}

}  // namespace nearwire::guest
