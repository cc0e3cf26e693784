#include "guest/socket/news.hpp"

#include "guest/link/notices.hpp"
#include "guest/socket/socket.hpp"

namespace nearwire::guest {
namespace {

// A socket is in one of these lists exactly while its `news` is not 0. Any thread pushes on the first, and
// the holder of process_lock moves that whole list to the second.
Atomic<Socket*> posted;
Socket* collected;

}  // namespace

void post_news(Socket& socket, uint8_t bits) {
  if (socket.news.fetch_or(bits) == 0) {
    socket.next_with_news = posted.load();
    while (!posted.compare_exchange(socket.next_with_news, &socket)) {
    }
  }
  post_notice(wire::Mailbox::kSocketNews);
}

SocketNews take_news() {
  if (collected == nullptr && posted.load() != nullptr) collected = posted.exchange(nullptr);
  Socket* socket = collected;
  if (socket == nullptr) return {};
  collected = socket->next_with_news;
  return {socket, socket->news.exchange(0)};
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
