#include "agent/repair/settings.hpp"

#include "agent/repair/repair_mode.hpp"

namespace nearwire::sockets {
namespace {

struct Option {
  int level;
  int name;
  int forced = 0;  // for a buffer's size, which the kernel doubles: the name under which it is set
};

// Setting a size locks it, so SO_BUF_LOCK comes after the sizes.
constexpr std::array<Option, Settings::kCount> kOptions{{{SOL_SOCKET, SO_SNDBUF, SO_SNDBUFFORCE},
                                                         {SOL_SOCKET, SO_RCVBUF, SO_RCVBUFFORCE},
                                                         {SOL_SOCKET, SO_BUF_LOCK},
                                                         {SOL_SOCKET, SO_REUSEADDR},
                                                         {SOL_SOCKET, SO_OOBINLINE},
                                                         {IPPROTO_TCP, TCP_INQ},
                                                         {IPPROTO_TCP, TCP_NOTSENT_LOWAT}}};

}  // namespace

Settings Settings::of(int socket) {
  Settings settings{};
  std::ranges::transform(kOptions, settings.values.begin(),
                         [&](const Option& option) { return get_option(socket, option.level, option.name); });
  return settings;
}

void Settings::restore(int socket) const {
  leave_repair_mode(socket);
  for (size_t index = 0; index < kOptions.size(); ++index) {
    const auto [level, name, forced] = kOptions[index];
    set_option(socket, level, forced != 0 ? forced : name, values[index] / (forced != 0 ? 2 : 1));
  }
}

LaterSettings LaterSettings::of(int socket) {
  int peek_offset = -1;  // where the kernel lacks this option for TCP
  socklen_t size = sizeof peek_offset;
  getsockopt(socket, SOL_SOCKET, SO_PEEK_OFF, &peek_offset, &size);
  return {get_option(socket, SOL_SOCKET, SO_MARK), get_option(socket, SOL_SOCKET, SO_BINDTOIFINDEX),
          get_option(socket, IPPROTO_IP, IP_TRANSPARENT), get_option(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP),
          peek_offset};
}

void LaterSettings::restore(int socket) const {
  set_option(socket, SOL_SOCKET, SO_BINDTOIFINDEX, device);
  set_option(socket, IPPROTO_IP, IP_TRANSPARENT, transparent);
  if (window_clamp != 0) set_tcp(socket, TCP_WINDOW_CLAMP, window_clamp);
  if (peek_offset >= 0) set_option(socket, SOL_SOCKET, SO_PEEK_OFF, peek_offset);
  set_option(socket, SOL_SOCKET, SO_MARK, mark);
}

}  // namespace nearwire::sockets
