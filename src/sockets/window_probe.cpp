#include "sockets/window_probe.hpp"

#include <netinet/in.h>

#include <map>
#include <mutex>
#include <utility>

#include "sockets/diag.hpp"
#include "sockets/options.hpp"

namespace nearwire::sockets {
namespace {

using Clock = std::chrono::steady_clock;
using std::chrono::milliseconds;

constexpr milliseconds kLongestJiffy{10};

uint32_t segments_without_bytes(const tcp_info& info) {
  return info.tcpi_segs_in - info.tcpi_data_segs_in;
}

bool is_established(const tcp_info& info) {
  return info.tcpi_state == static_cast<uint8_t>(State::kEstablished);
}

struct Counts {
  std::mutex mutex;
  std::map<uint64_t, std::weak_ptr<OwnProbes>> by_netns;
};

// It is never destroyed, since a job may outlast `main`.
Counts& counts() {
  static auto* const all = new Counts;
  return *all;
}

// Counts one probe as begun, and takes that back unless it is known to have been sent.
class Counted {
 public:
  explicit Counted(int socket) {
    const auto netns = get_option<uint64_t>(socket, SOL_SOCKET, SO_NETNS_COOKIE);
    const std::lock_guard lock(counts().mutex);
    if (const auto found = counts().by_netns.find(netns); found != counts().by_netns.end())
      own_ = found->second.lock();
    if (own_) ++own_->begun;
  }
  Counted(const Counted&) = delete;
  Counted& operator=(const Counted&) = delete;
  ~Counted() {
    if (own_) --own_->begun;
  }

  void note_sent() {
    if (own_) ++std::exchange(own_, nullptr)->sent;
  }

 private:
  std::shared_ptr<OwnProbes> own_;
};

// Leaving repair mode sends a probe even if the socket never entered it. It also clears SO_REUSEADDR.
void send_probe(int socket) {
  const int reuse = get_option(socket, SOL_SOCKET, SO_REUSEADDR);
  set_option<int>(socket, IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_OFF);
  if (reuse != 0) set_option(socket, SOL_SOCKET, SO_REUSEADDR, reuse);
}

}  // namespace

std::shared_ptr<const OwnProbes> OwnProbes::count_in(uint64_t netns_cookie) {
  const std::lock_guard lock(counts().mutex);
  std::erase_if(counts().by_netns, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<OwnProbes>& known = counts().by_netns[netns_cookie];
  std::shared_ptr<OwnProbes> own = known.lock();
  if (!own) known = own = std::make_shared<OwnProbes>();
  return own;
}

// Where only one way is blocked, the peer's bytes and keepalives still arrive. The former are counted apart,
// and the latter are not taken for acknowledgements.
bool WindowProbe::ask(int socket) try {
  const auto shows_answer = [this](const tcp_info& info) {
    return is_established(info) && segments_without_bytes(info) != heard_before_ &&
           milliseconds(info.tcpi_last_ack_recv) <= Clock::now() - *first_sent_ + kLongestJiffy;
  };
  const auto before = get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO);
  if (first_sent_ && shows_answer(before)) return true;
  if (!first_sent_) {
    first_sent_ = Clock::now();
    heard_before_ = segments_without_bytes(before);
  }
  is_answer_owed_ |= milliseconds(before.tcpi_last_ack_recv) >= kBetweenAnswers;
  Counted probe(socket);
  send_probe(socket);
  // Within one kernel, the answer has come by now as a rule.
  const auto after = get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO);
  if (is_established(before) && is_established(after)) probe.note_sent();  // no other state sends one
  return shows_answer(after);
} catch (const std::system_error&) {
  return false;
}

}  // namespace nearwire::sockets
