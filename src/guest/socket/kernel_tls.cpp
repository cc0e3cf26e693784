#include "guest/socket/kernel_tls.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>
#include <string_view>

#include "guest/socket/readiness.hpp"
#include "guest/sys/marks.hpp"
#include "guest/sys/signals.hpp"

namespace nearwire::guest {
namespace {

constexpr char kName[] = "tls";

bool is_upper_layer_option(const Call& call) {
  return static_cast<int>(call.arg[1]) == IPPROTO_TCP && static_cast<int>(call.arg[2]) == TCP_ULP;
}

}  // namespace

bool asks_for_tls(const Call& call) {
  const auto descriptor = static_cast<int>(call.arg[0]);
  char name[sizeof kName] = {};
  const size_t size = std::clamp<int>(static_cast<int>(call.arg[4]), 0, sizeof name);
  if (!is_upper_layer_option(call) || !copy(name, pointer<void>(call.arg[3]), size) ||
      std::string_view(name, sizeof name) != std::string_view(kName, sizeof kName))
    return false;
  char attached[sizeof kName] = {};
  get_option(descriptor, IPPROTO_TCP, TCP_ULP, attached);
  return attached[0] == 0 && tcp_state(descriptor) == TcpState::kEstablished;
}

bool put_off_tls(int descriptor) {
  return set_lasting_mark(descriptor, wire::kTlsMark);
}

bool needs_tls_attached(const Call& call) {
  return (static_cast<int>(call.arg[1]) == SOL_TLS || is_upper_layer_option(call)) &&
         find_mark(static_cast<int>(call.arg[0]), wire::kTlsMark);
}

void attach_tls(int descriptor) {
  if (!find_mark(descriptor, wire::kTlsMark)) return;
  sys(SYS_setsockopt, descriptor, IPPROTO_TCP, TCP_ULP, kName, sizeof kName);
  remove_lasting_marks(descriptor, wire::kTlsMark);
}

}  // namespace nearwire::guest
