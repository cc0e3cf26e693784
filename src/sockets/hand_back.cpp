#include "sockets/hand_back.hpp"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <sys/stat.h>

#include <array>
#include <optional>

#include "base/netns.hpp"
#include "sockets/guard.hpp"
#include "sockets/options.hpp"
#include "sockets/repair.hpp"
#include "sockets/segment.hpp"
#include "wire/positions.hpp"

namespace nearwire::sockets {
namespace {

struct Positions {
  uint64_t sent;
  uint64_t taken;
};

Positions positions_of(int socket) {
  struct stat inode {};
  base::check(fstat(socket, &inode), "cannot examine the socket");
  // This ends: with no holder at work, the send queue empties and the receive queue fills.
  while (true) {
    const auto info = get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO);
    const Positions positions{wire::bytes_sent(info, query(socket, SIOCOUTQ), inode),
                              wire::bytes_taken(info, query(socket, SIOCINQ), inode)};
    const auto later = get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO);
    if (later.tcpi_bytes_acked == info.tcpi_bytes_acked &&
        later.tcpi_bytes_received == info.tcpi_bytes_received) {
      return positions;
    }
  }
}

void record_differences(int socket, const Positions& differences) {
  struct stat inode {};
  base::check(fstat(socket, &inode), "cannot read the socket's inode");
  const std::array<timespec, 2> times{
      timespec{static_cast<time_t>(differences.taken), wire::hand_back_stamp(inode)},
      timespec{static_cast<time_t>(differences.sent), wire::rebased_tag(inode)}};
  base::check(futimens(socket, times.data()), "cannot record the socket's positions");
}

void rebase(int socket, const Positions& wanted) {
  record_differences(socket, {0, 0});
  const Positions counted = positions_of(socket);
  record_differences(socket, {wanted.sent - counted.sent, wanted.taken - counted.taken});
}

}  // namespace

void hand_back(int socket, std::string_view bytes, int error, const std::function<void()>& done) {
  const base::Descriptor netns(base::check(ioctl(socket, SIOCGSKNS), "cannot find the socket's namespace"));
  const base::NetnsVisit visit(netns.get());
  const Flow flow = flow_of(socket);
  std::optional<Guard> guard;
  try {
    if (bytes.size() + query(socket, SIOCINQ) > kLargestReceiveQueue) {
      base::fail("a receive queue may hold {} bytes at most", kLargestReceiveQueue);
    }
    // Read first: the kernel counts a packet that the guard drops as sent.
    const Positions before = positions_of(socket);
    guard.emplace(std::array{flow, stand_in(flow)});
    Image image = dismantle(socket, error);
    image.received.insert(0, bytes);
    if (image.urgent) image.urgent->offset += bytes.size();
    rebuild(socket, image);
    rebase(socket, {before.sent, before.taken - bytes.size()});
    guard->lift();
    resume(socket);
  } catch (const std::exception&) {
    guard.reset();
    abandon(socket);
    Injector(flow.local.address.family()).challenge(flow);
    throw;
  }
  done();
}

}  // namespace nearwire::sockets
