#include "guest/socket/lost_reset.hpp"

#include "guest/socket/peers_death.hpp"
#include "guest/socket/tcp_state.hpp"

namespace nearwire::guest {

void keep_asking_dead_peer(const Socket& socket) {
  constexpr int kSecondsToFirst = 4;
  constexpr int kSecondsBetween = 1;
  constexpr int kMostKeepalives = 126;
  const int descriptor = socket.descriptor;
  const channel::Run run = peers_end(socket).run();
  int count = 0;
  if (run == channel::Run::kNone || (run != channel::Run::kStranded && !has_peer_died_alone(socket)) ||
      peers_stream_has_ended(tcp_state(descriptor)) ||
      !get_option(descriptor, IPPROTO_TCP, TCP_KEEPCNT, count) || count == kMostKeepalives)
    return;
  set_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 0);  // so that the time counts from now
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, kSecondsToFirst);
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, kSecondsBetween);
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPCNT, kMostKeepalives);
  set_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
}

}  // namespace nearwire::guest
