#include "agent/repair/probe.hpp"

#include <linux/sockios.h>
#include <sys/stat.h>

#include <cstring>
#include <thread>

#include "base/files.hpp"
#include "base/log.hpp"
#include "base/netns.hpp"
#include "sockets/options.hpp"

namespace nearwire::sockets {
namespace {

// A living peer answers one keepalive in 500 ms.
constexpr std::chrono::milliseconds kGap{600};

constexpr std::string_view kFilePrefix = "v1-";
static_assert(std::is_trivially_copyable_v<Probe> && sizeof(Probe) == 104,
              "a new layout needs a new version in the file's name");

// For two minutes, a reset is drawn within 2 s of an outage's end. Later it takes 30 s at most.
bool is_due(uint64_t round) {
  return round <= 20 || round % (round <= 200 ? 3 : 50) == 0;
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

std::optional<Probe> Probe::of(int socket, const Image& image) {
  if (image.closed || (image.fin_received && query(socket, SIOCOUTQ) == 0)) return std::nullopt;
  Probe probe;
  probe.flow_ = image.flow;
  probe.vm_ = get_option<uint64_t>(socket, SOL_SOCKET, SO_NETNS_COOKIE);
  probe.cookie_ = get_option<uint64_t>(socket, SOL_SOCKET, SO_COOKIE);
  probe.made_ = Clock::now();
  probe.segments_heard_ = get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO).tcpi_segs_in;
  probe.steering_ = steering_of(socket, image.flow);
  probe.segment_ = keepalive_for(image);
  return probe;
}

std::optional<Probe> Probe::read(const std::filesystem::path& file) try {
  const std::string bytes = base::read_file(file);
  if (!file.filename().native().starts_with(kFilePrefix) || bytes.size() != sizeof(Probe))
    return std::nullopt;
  Probe probe;
  std::memcpy(&probe, bytes.data(), sizeof probe);
  return probe;
} catch (const std::system_error&) {
  return std::nullopt;
}

std::filesystem::path Probe::store(const std::filesystem::path& folder) const {
  auto file = folder / fmt::format("{}{}-{}", kFilePrefix, cookie_, made_.time_since_epoch().count());
  try {
    create_directory(folder);
    base::replace_file(file, {{reinterpret_cast<const char*>(this), sizeof *this}}, S_IRUSR | S_IWUSR);
  } catch (const std::system_error& error) {
    log::warning("state_not_saved", {{"error", error.what()}});
  }
  return file;
}

void Probe::send() {
  Proxies proxies;
  proxies.try_to_send(flow_, steering_, segment_);
  has_prompted_ |= proxies.has_prompted();
}

// A prompt is never taken for an acknowledgement, but the rebuilding has started that clock anew.
bool Probe::is_answered(const tcp_info& info, Clock::time_point asked) const {
  const auto acknowledged = asked - std::chrono::milliseconds(info.tcpi_last_ack_recv);
  return info.tcpi_segs_in != segments_heard_ && (!has_prompted_ || acknowledged > made_ + kGap / 2);
}

bool Probe::send_first(int socket) {
  send();
  return is_answered(get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO), made_);
}

bool Probe::send_unless_answered() {
  const Clock::time_point asked = Clock::now();
  const auto socket = Diag().find(flow_, cookie_, steering_.interface, true);
  if (!socket || socket->inode == 0 || is_answered(socket->info, asked)) return false;
  // As in `of`. A FIN can come too soon after a prompt to count as an answer.
  if (socket->state == State::kCloseWait && socket->unacknowledged == 0) return false;
  send();
  return true;
}

void keep_probing(const base::JobQueue& queue, const Probe& probe, const std::filesystem::path& file,
                  const std::weak_ptr<const base::Descriptor>& netns, uint64_t round) {
  queue.add([=, probe = probe, due = std::chrono::steady_clock::now() + kGap]() mutable {
    std::this_thread::sleep_until(due);
    const auto held = netns.lock();
    bool goes_on = held != nullptr;
    try {
      if (goes_on && is_due(round))
        goes_on = base::in_netns(held->get(), [&] { return probe.send_unless_answered(); });
    } catch (const std::system_error& error) {
      log::debug("peer_not_probed", {{"error", error.what()}});
    }
    goes_on ? keep_probing(queue, probe, file, netns, round + 1) : void(unlink(file.c_str()));
  });
}

}  // namespace nearwire::sockets
