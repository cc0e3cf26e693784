#include "sockets/window_probe.hpp"

#include <netinet/in.h>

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

// Leaving repair mode sends a probe even if the socket never entered it. It also clears SO_REUSEADDR.
void send_probe(int socket) {
  const int reuse = get_option(socket, SOL_SOCKET, SO_REUSEADDR);
  set_option<int>(socket, IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_OFF);
  if (reuse != 0) set_option(socket, SOL_SOCKET, SO_REUSEADDR, reuse);
}

}  // namespace

// Where only one way is blocked, the peer's bytes and keepalives still arrive. The former are counted apart,
// and the latter are not taken for acknowledgements.
bool WindowProbe::ask(int socket) try {
  const auto shows_answer = [this](const tcp_info& info) {
    return info.tcpi_state == static_cast<uint8_t>(State::kEstablished) &&
           segments_without_bytes(info) != heard_before_ &&
           milliseconds(info.tcpi_last_ack_recv) <= Clock::now() - *first_sent_ + kLongestJiffy;
  };
  const auto before = get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO);
  if (first_sent_ && shows_answer(before)) return true;
  if (!first_sent_) {
    first_sent_ = Clock::now();
    heard_before_ = segments_without_bytes(before);
  }
  is_answer_owed_ |= milliseconds(before.tcpi_last_ack_recv) >= kBetweenAnswers;
  send_probe(socket);
  // Within one kernel, the answer has come by now as a rule.
  return shows_answer(get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO));
} catch (const std::system_error&) {
  return false;
}

}  // namespace nearwire::sockets
