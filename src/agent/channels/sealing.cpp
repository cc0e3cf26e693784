#include "agent/channels/sealing.hpp"

#include <linux/futex.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>
#include <sstream>

#include <fmt/format.h>

#include "protocol/channel/host.hpp"

namespace nearwire::agent {
namespace {

using channel::Tenancy;

constexpr auto kNoSocket =
    static_cast<uint64_t>(-1);  // the cookie of any other file, which a guest could claim

// Lends `use` the tenant's socket, unless it has left. A guest that leaves meanwhile waits for kLingerDone,
// so the loan never outlasts the program's own close. False if it was not to be had, as in a dying process.
template <typename Use>
bool with_socket(const Tenant& tenant, Use use) {
  if ((tenant.tenancy.state.fetch_or(Tenancy::kLingerBegun) & Tenancy::kLeft) != 0) return true;
  // The guest may move the socket to another descriptor meanwhile.
  constexpr int kTries = 3;
  for (int tries = 0; tries < kTries; ++tries) {
    const int descriptor = tenant.tenancy.descriptor.load();
    base::Descriptor socket = tenant.process.borrow(descriptor);
    if (socket && tenant.cookie != kNoSocket &&
        socket_option<uint64_t>(socket.get(), SO_COOKIE) == tenant.cookie)
      return use(socket.get()), true;
    tenant.vm.discard(std::move(socket));
    if (tenant.tenancy.descriptor.load() == descriptor) break;
  }
  return false;
}

}  // namespace

std::string ChannelName::text() const {
  return fmt::format("{}:{}:{}:{}:{}", channel::kMemfdPrefix, layout_version, id, pids[0], pids[1]);
}

std::optional<ChannelName> ChannelName::parse(const std::string& text) {
  std::string words = text;
  std::ranges::replace(words, ':', ' ');
  std::istringstream fields(words);
  std::string prefix;
  ChannelName name{};
  fields >> prefix >> name.layout_version >> name.id >> name.pids[0] >> name.pids[1];
  return fields && prefix == channel::kMemfdPrefix ? std::optional(name) : std::nullopt;
}

void set_linger(const Tenant& reader) {
  // A guest that leaves does not wait for a second time, which could come after it has undone the first.
  if ((reader.tenancy.state.load() & Tenancy::kLingerDone) != 0) return;
  const bool done = with_socket(reader, [&](int socket) {
    const auto apply = [socket](linger on_close, int in_line) {
      setsockopt(socket, SOL_SOCKET, SO_OOBINLINE, &in_line, sizeof in_line);
      setsockopt(socket, SOL_SOCKET, SO_LINGER, &on_close, sizeof on_close);
    };
    linger on_close{};
    socklen_t size = sizeof on_close;
    getsockopt(socket, SOL_SOCKET, SO_LINGER, &on_close, &size);
    const int in_line = socket_option<int>(socket, SO_OOBINLINE);
    apply({1, 0}, 1);
    if ((reader.tenancy.state.load() & Tenancy::kDrained) != 0) apply(on_close, in_line);
  });
  reader.tenancy.state.fetch_or(Tenancy::kLingerDone | (done ? 0 : Tenancy::kLingerFailed));
}

void send_probe(const Tenant& sender) {
  auto& state = sender.tenancy.state;
  if (state.load() != Tenancy::kAttached) return;
  with_socket(sender, [](int socket) {
    // Leaving repair mode sends a probe even if the socket never entered it. It also clears SO_REUSEADDR.
    const int reuse = socket_option<int>(socket, SO_REUSEADDR);
    const int off = TCP_REPAIR_OFF;
    setsockopt(socket, IPPROTO_TCP, TCP_REPAIR, &off, sizeof off);
    if (reuse > 0) setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof reuse);
  });
  // To a guest that stays, kLingerDone would say that the linger is set.
  if ((state.fetch_and(~Tenancy::kLingerBegun) & Tenancy::kLeft) != 0) state.fetch_or(Tenancy::kLingerDone);
}

void mark_sealed(int memfd) {
  fchmod(memfd, ACCESSPERMS | S_ISVTX);
}

void wake_sleepers(channel::Ring& ring) {
  channel::claim_sleepers(ring);
  syscall(SYS_futex, &ring.sleeping, FUTEX_WAKE, INT_MAX, nullptr, nullptr, 0);
}

}  // namespace nearwire::agent
