#include "guest/socket/option_list.hpp"

#include <fcntl.h>
#include <linux/tcp.h>
#include <linux/tls.h>
#include <netinet/in.h>

#include <algorithm>

#include "guest/sys/proc.hpp"
#include "guest/sys/signals.hpp"

namespace nearwire::guest {
namespace {

// Options that are newer than the headers which this is built with.
constexpr int kPassPidfd = 76;
constexpr int kReceivePriority = 82;
constexpr int kTcpMostRto = 44;
constexpr int kTcpLeastRto = 45;
constexpr int kTcpMostDelayedAck = 46;
constexpr int kIpLocalPortRange = 51;
constexpr int kIpv6FlowInfoSend = 33;

// They concern binding, routing, keepalive, congestion control, or control messages that TCP never gives. The
// options that hold small writes back (TCP_CORK) are among them: bytes that come early break no promise.
constexpr uint8_t kHarmlessOfSockets[] = {SO_DEBUG,
                                          SO_REUSEADDR,
                                          SO_DONTROUTE,
                                          SO_BROADCAST,
                                          SO_RCVBUF,
                                          SO_RCVBUFFORCE,
                                          SO_NO_CHECK,
                                          SO_PRIORITY,
                                          SO_BSDCOMPAT,
                                          SO_REUSEPORT,
                                          SO_PASSCRED,
                                          SO_PASSSEC,
                                          kPassPidfd,
                                          SO_BINDTODEVICE,
                                          SO_BINDTOIFINDEX,
                                          SO_DETACH_FILTER,
                                          SO_LOCK_FILTER,
                                          SO_MARK,
                                          SO_RCVMARK,
                                          kReceivePriority,
                                          SO_RXQ_OVFL,
                                          SO_NOFCS,
                                          SO_SELECT_ERR_QUEUE,
                                          SO_BUSY_POLL,
                                          SO_PREFER_BUSY_POLL,
                                          SO_BUSY_POLL_BUDGET,
                                          SO_INCOMING_CPU,
                                          SO_ATTACH_REUSEPORT_CBPF,
                                          SO_ATTACH_REUSEPORT_EBPF,
                                          SO_DETACH_REUSEPORT_BPF,
                                          SO_CNX_ADVICE,
                                          SO_ZEROCOPY,
                                          SO_RESERVE_MEM,
                                          SO_TXREHASH};
constexpr uint8_t kHarmlessOfTcp[] = {TCP_NODELAY,
                                      TCP_MAXSEG,
                                      TCP_CORK,
                                      TCP_KEEPINTVL,
                                      TCP_KEEPCNT,
                                      TCP_SYNCNT,
                                      TCP_LINGER2,
                                      TCP_DEFER_ACCEPT,
                                      TCP_WINDOW_CLAMP,
                                      TCP_QUICKACK,
                                      TCP_CONGESTION,
                                      TCP_THIN_LINEAR_TIMEOUTS,
                                      TCP_THIN_DUPACK,
                                      TCP_FASTOPEN,
                                      TCP_FASTOPEN_CONNECT,
                                      TCP_FASTOPEN_KEY,
                                      TCP_FASTOPEN_NO_COOKIE,
                                      kTcpMostRto,
                                      kTcpLeastRto,
                                      kTcpMostDelayedAck};
constexpr uint8_t kHarmlessOfIp[] = {IP_TOS,
                                     IP_TTL,
                                     IP_OPTIONS,
                                     IP_RECVOPTS,
                                     IP_RETOPTS,
                                     IP_PKTINFO,
                                     IP_MTU_DISCOVER,
                                     IP_RECVERR,
                                     IP_RECVTTL,
                                     IP_RECVTOS,
                                     IP_FREEBIND,
                                     IP_TRANSPARENT,
                                     IP_RECVORIGDSTADDR,
                                     IP_MINTTL,
                                     IP_BIND_ADDRESS_NO_PORT,
                                     IP_MULTICAST_LOOP,
                                     IP_MULTICAST_ALL,
                                     IP_UNICAST_IF,
                                     kIpLocalPortRange};
constexpr uint8_t kHarmlessOfIpv6[] = {IPV6_V6ONLY,
                                       IPV6_TCLASS,
                                       IPV6_UNICAST_HOPS,
                                       IPV6_MULTICAST_LOOP,
                                       IPV6_MULTICAST_ALL,
                                       IPV6_MTU_DISCOVER,
                                       IPV6_MTU,
                                       IPV6_RECVERR,
                                       kIpv6FlowInfoSend,
                                       IPV6_RECVPKTINFO,
                                       IPV6_RECVHOPLIMIT,
                                       IPV6_RECVTCLASS,
                                       IPV6_DONTFRAG,
                                       IPV6_AUTOFLOWLABEL,
                                       IPV6_ADDR_PREFERENCES,
                                       IPV6_MINHOPCOUNT,
                                       IPV6_RECVORIGDSTADDR,
                                       IPV6_TRANSPARENT,
                                       IPV6_UNICAST_IF,
                                       IPV6_FREEBIND};

constexpr uint8_t kLoadedOfSockets[] = {SO_RCVTIMEO_OLD, SO_RCVTIMEO_NEW, SO_SNDTIMEO_OLD, SO_SNDTIMEO_NEW,
                                        SO_SNDBUF,       SO_SNDBUFFORCE,  SO_BUF_LOCK,     SO_KEEPALIVE,
                                        SO_LINGER,       SO_OOBINLINE};
constexpr uint8_t kLoadedOfTcp[] = {TCP_NOTSENT_LOWAT, TCP_INQ, TCP_KEEPIDLE, TCP_USER_TIMEOUT};

// Options at the socket's level that are harmless while their value is in a range. SO_RCVLOWAT reads 0, and
// acts as 1, on a plain TCP socket from an MPTCP listener, which Go uses by default.
struct Conditional {
  int name;
  int least;
  int most;

  [[nodiscard]] bool allows(int value) const { return value >= least && value <= most; }
};
constexpr Conditional kConditional[] = {
    {SO_RCVLOWAT, 0, 1},        {SO_PEEK_OFF, INT32_MIN, -1}, {SO_MAX_PACING_RATE, -1, -1},
    {SO_TIMESTAMP_OLD, 0, 0},   {SO_TIMESTAMP_NEW, 0, 0},     {SO_TIMESTAMPNS_OLD, 0, 0},
    {SO_TIMESTAMPNS_NEW, 0, 0}, {SO_TIMESTAMPING_OLD, 0, 0},  {SO_TIMESTAMPING_NEW, 0, 0}};

template <size_t kCount>
bool is_in(const uint8_t (&names)[kCount], int name) {
  return std::find(names, names + kCount, name) != names + kCount;
}

OptionKind kind_at_socket_level(int name, const void* value) {
  if (is_in(kLoadedOfSockets, name)) return OptionKind::kLoaded;
  const bool is_harmless =
      is_in(kHarmlessOfSockets, name) || std::ranges::any_of(kConditional, [&](const Conditional& option) {
        int number = 0;
        return option.name == name && copy(&number, value, sizeof number) && option.allows(number);
      });
  return is_harmless ? OptionKind::kHarmless : OptionKind::kKernelOnly;
}

// Some releases of OpenSSL attach kernel TLS to every socket, and seldom give it keys. Until then it changes
// no byte.
constexpr std::string_view kTls{"tls\0", 4};

bool names_tls(const Call& call) {
  char name[kTls.size()] = {};
  const size_t size = std::clamp<int>(static_cast<int>(call.arg[4]), 0, sizeof name);
  return copy(name, pointer<void>(call.arg[3]), size) && is_same({name, sizeof name}, kTls);
}

bool has_upper_layer_at_work(int descriptor) {
  char name[16] = {};
  get_option(descriptor, IPPROTO_TCP, TCP_ULP, name);
  if (!is_same({name, kTls.size()}, kTls)) return name[0] != 0;
  tls_crypto_info keys{};
  return get_option(descriptor, SOL_TLS, TLS_TX, keys) || get_option(descriptor, SOL_TLS, TLS_RX, keys);
}

OptionKind kind_at_tcp_level(int name, const Call& call) {
  if (is_in(kLoadedOfTcp, name)) return OptionKind::kLoaded;
  const bool is_harmless = is_in(kHarmlessOfTcp, name) || (name == TCP_ULP && names_tls(call));
  return is_harmless ? OptionKind::kHarmless : OptionKind::kKernelOnly;
}

}  // namespace

OptionKind kind_of_option(const Call& call) {
  const int level = static_cast<int>(call.arg[1]);
  const int name = static_cast<int>(call.arg[2]);
  if (level == SOL_SOCKET) return kind_at_socket_level(name, pointer<void>(call.arg[3]));
  if (level == IPPROTO_TCP) return kind_at_tcp_level(name, call);
  const bool is_harmless = (level == IPPROTO_IP && is_in(kHarmlessOfIp, name)) ||
                           (level == IPPROTO_IPV6 && is_in(kHarmlessOfIpv6, name));
  return is_harmless ? OptionKind::kHarmless : OptionKind::kKernelOnly;
}

bool needs_kernel(int descriptor) {
  return has_upper_layer_at_work(descriptor) || (sys(SYS_fcntl, descriptor, F_GETFL) & O_ASYNC) != 0 ||
         std::ranges::any_of(kConditional, [&](const Conditional& option) {
           int value = 0;
           return get_option(descriptor, SOL_SOCKET, option.name, value) && !option.allows(value);
         });
}

bool reports_queue(int descriptor) {
  int reports = 0;
  return get_option(descriptor, IPPROTO_TCP, TCP_INQ, reports) && reports != 0;
}

}  // namespace nearwire::guest
