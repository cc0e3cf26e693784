#include "agent/repair/probe.hpp"

#include <sys/stat.h>

#include <thread>

#include "base/netns.hpp"
#include "sockets/diag.hpp"
#include "sockets/options.hpp"

namespace nearwire::sockets {
namespace {

// A living peer answers one keepalive in 500 ms.
constexpr std::chrono::milliseconds kGap{600};

uint32_t segments_heard(int socket) {
  return get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO).tcpi_segs_in;
}

Steering steering_of(int socket, const Flow& flow) {
  struct stat inode {};
  base::check(fstat(socket, &inode), "cannot find a socket's user");
  return {get_option<uint32_t>(socket, SOL_SOCKET, SO_BINDTOIFINDEX),
          get_option<uint32_t>(socket, SOL_SOCKET, SO_MARK), inode.st_uid,
          static_cast<uint8_t>(flow.remote.address.is_v4() ? get_option(socket, IPPROTO_IP, IP_TOS)
                                                           : get_option(socket, IPPROTO_IPV6, IPV6_TCLASS))};
}

Segment keepalive_for(const Image& image) {
  const uint32_t next = image.received_end + (image.fin_received ? 1 : 0);
  const int promised = std::max(static_cast<int32_t>(image.window.rcv_wup + image.window.rcv_wnd - next), 0);
  const auto window = static_cast<uint16_t>(std::min(promised >> image.receive_scale, UINT16_MAX));
  return {
      .flags = Segment::kAck, .sequence = image.outgoing_start - 1, .acknowledged = next, .window = window};
}

}  // namespace

Probe::Probe(int socket, const Image& image)
    : flow_(image.flow),
      cookie_(get_option<uint64_t>(socket, SOL_SOCKET, SO_COOKIE)),
      segments_heard_(segments_heard(socket)),
      steering_(steering_of(socket, image.flow)),
      segment_(keepalive_for(image)) {}

void Probe::send() const {
  Proxies().try_to_send(flow_, steering_, segment_);
}

bool Probe::is_answered(int socket) const {
  return segments_heard(socket) != segments_heard_;
}

bool Probe::send_unless_answered() const {
  const auto socket = Diag().find(flow_, cookie_, steering_.interface, true);
  if (!socket || socket->info.tcpi_segs_in != segments_heard_) return false;
  send();
  return true;
}

void keep_probing(const base::JobQueue& queue, const Probe& probe,
                  std::weak_ptr<const base::Descriptor> netns, int times) {
  if (times == 0) return;
  queue.add([=, netns = std::move(netns), due = std::chrono::steady_clock::now() + kGap] {
    std::this_thread::sleep_until(due);
    const auto held = netns.lock();
    if (!held) return;
    const base::NetnsVisit visit(held->get());
    if (probe.send_unless_answered()) keep_probing(queue, probe, netns, times - 1);
  });
}

}  // namespace nearwire::sockets
