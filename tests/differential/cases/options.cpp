// Socket options, and what the kernel's socket still has to say while rings carry the bytes.
#include <linux/net_tstamp.h>
#include <linux/tls.h>
#include <sys/select.h>
#include <sys/uio.h>

#include <thread>

#include "harness/destroy.hpp"
#include "harness/epoll_calls.hpp"
#include "harness/ring_counts.hpp"

namespace nearwire::differential {
namespace {

using namespace std::chrono_literals;

// Whether a read of fresh bytes brings a control message. The kernel turns its clock on a moment after it is
// asked.
bool brings_timestamp(int a, int b) {
  return eventually([=] {
    put_at_once(a, "x");
    char byte = 0;
    iovec buffer{&byte, 1};
    msghdr message{nullptr, 0, &buffer, 1, scratch, sizeof scratch, 0};
    must(recvmsg(b, &message, 0), "recvmsg");
    return message.msg_controllen > 0;
  });
}

HUGE_CASE(Options, EveryFormOfTimestampComes) {
  constexpr int kOnReceipt = SOF_TIMESTAMPING_RX_SOFTWARE | SOF_TIMESTAMPING_SOFTWARE;
  for (const auto& [name, value] : {std::pair{SO_TIMESTAMP_OLD, 1},
                                    {SO_TIMESTAMP_NEW, 1},
                                    {SO_TIMESTAMPNS_OLD, 1},
                                    {SO_TIMESTAMPNS_NEW, 1},
                                    {SO_TIMESTAMPING_OLD, kOnReceipt},
                                    {SO_TIMESTAMPING_NEW, kOnReceipt}}) {
    const Pair pair = new_pair();
    set_option(pair.b, name, value);
    EXPECT_TRUE(brings_timestamp(pair.a, pair.b)) << "option " << name;
  }
}

CASE(Options, TheNewTimeoutIsHonoured) {
  put(a, "x");
  set_option(b, SO_RCVTIMEO_NEW, timeval{0, 2000});
  EXPECT_TAKES(b, "x");
  EXPECT_GIVES(read(b, scratch, 1), -EAGAIN);
}

CASE(Options, AFailedOrHarmlessOneLeavesTheRings) {
  const int one = 1;
  EXPECT_GIVES(setsockopt(a, SOL_SOCKET, 9999, &one, sizeof one), -ENOPROTOOPT);
  EXPECT_GIVES(setsockopt(a, SOL_SOCKET, SO_TIMESTAMP, &one, 1), -EINVAL);
  EXPECT_GIVES(setsockopt(a, IPPROTO_TCP, TCP_ULP, "none", 4), -ENOENT);
  set_option(a, SO_TIMESTAMP, 0);
  set_option(a, SO_RCVLOWAT, 1);
  set_option(a, SO_KEEPALIVE, 1);
  set_option(a, TCP_USER_TIMEOUT, 20'000, IPPROTO_TCP);
  must(setsockopt(a, SOL_SOCKET, SO_BINDTODEVICE, "lo", 2), "setsockopt");
  EXPECT_SENDS(write(a, "hello", 5), 5);
  EXPECT_TAKES(b, "hello");
}

// On a kernel with no TLS the first call fails, and the rest is left out. tests/kernel has one with it.
HEAVY_CASE(Options, KernelTlsKeepsTheRingsUntilItIsUsed) {
  const auto attach = [](int socket) { return setsockopt(socket, IPPROTO_TCP, TCP_ULP, "tls", 4); };
  const bool has_tls = attach(a) == 0 && attach(b) == 0;
  warm_up(a, b);
  EXPECT_SENDS(write(a, "plain", 5), 5);
  if (!has_tls) return;
  tls12_crypto_info_aes_gcm_128 keys{};
  keys.info = {TLS_1_2_VERSION, TLS_CIPHER_AES_GCM_128};
  EXPECT_GIVES(setsockopt(b, SOL_TLS, TLS_TX, &keys, sizeof keys), 0);
  EXPECT_GIVES(attach(a), -EEXIST);
  EXPECT_GIVES(setsockopt(a, SOL_TLS, TLS_RX, &keys, sizeof keys), 0);
  put_at_once(b, "secret");
  EXPECT_TAKES(a, "secret");
  EXPECT_TAKES(b, "plain");
}

HEAVY_CASE(Options, OneThatIsNotListedMeansTcp) {
  constexpr int kTransmitDelay = 37;
  put(a, "unread");
  set_option(b, kTransmitDelay, 1, IPPROTO_TCP);
  EXPECT_TAKES(b, "unread");
  const uint64_t before = ring_bytes_written();
  keep_busy(a, b);
  EXPECT_EQ(ring_bytes_written(), before);
}

HUGE_CASE(Options, AnAcceptedSocketHasItsListeners) {
  const int listener = new_listener();
  set_option(listener, SO_MAX_PACING_RATE, 1'000'000'000);
  const int client = new_socket();
  must(connect_to(client, listener), "connect");
  const int server = must(accept(listener, nullptr, nullptr), "accept");
  const uint64_t before = ring_bytes_written();
  keep_busy(client, server);
  EXPECT_EQ(ring_bytes_written(), before);
}

// The kernel's answer depends on its version.
CASE(Options, AVectorFlagThatTheKernelTakesKeepsTheOrder) {
  constexpr int kNoAppend = 0x20;
  put(a, "one ");
  iovec two{const_cast<char*>("two "), 4};
  if (pwritev2(a, &two, 1, -1, kNoAppend) != 4) put(a, "two ");
  put(a, "three");
  EXPECT_TAKES(b, "one two three");
}

// libc's structure stops before the counts of bytes.
struct Info : tcp_info {
  uint64_t pacing_rates[2];
  uint64_t bytes_acked;
  uint64_t bytes_received;
};

Info info_of(int socket) {
  Info info{};
  socklen_t size = sizeof info;
  must(getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size), "getsockopt");
  return info;
}

CASE(KernelsSocket, ThePathsSizeIsKnownAgainAfterTheRouteWasDropped) {
  const auto path_size = [&] {
    return option(a, SO_DOMAIN) == AF_INET ? option(a, IP_MTU, IPPROTO_IP)
                                           : option(a, IPV6_MTU, IPPROTO_IPV6);
  };
  const int before = path_size();
  EXPECT_GT(before, 0);
  set_option(a, IP_TOS, 0x10, IPPROTO_IP);
  put(a, "hello");
  EXPECT_TAKES(b, "hello");
  EXPECT_GIVES(path_size(), before);
}

HUGE_CASE(KernelsSocket, InfoTellsWhenBytesLastMoved) {
  using Clock = std::chrono::steady_clock;
  constexpr uint32_t kTick = 10;
  std::this_thread::sleep_for(300ms);
  EXPECT_GE(info_of(a).tcpi_last_data_sent, 300 - 2 * kTick);
  EXPECT_GE(info_of(b).tcpi_last_data_recv, 300 - 2 * kTick);
  for (const char* bytes : {"to an empty ring", "behind unread bytes"}) {
    const auto began = Clock::now();
    put(a, bytes);
    EXPECT_GIVES(read(b, scratch, 1), 1);
    const uint32_t sent = info_of(a).tcpi_last_data_sent;
    const uint32_t received = info_of(b).tcpi_last_data_recv;
    EXPECT_LE(std::max(sent, received), (Clock::now() - began) / 1ms + kTick) << bytes;
    std::this_thread::sleep_for(100ms);
  }
}

HEAVY_CASE(KernelsSocket, InfoCountsEveryByte) {
  EXPECT_TRUE(eventually([=] { return info_of(a).tcpi_unacked == 0; }));
  const Info sender = info_of(a);
  const Info receiver = info_of(b);
  EXPECT_SENDS(write(a, pattern(3000).data(), 3000), 3000);
  EXPECT_TAKES(b, pattern(1000));
  EXPECT_TRUE(eventually([&] { return info_of(a).bytes_acked == sender.bytes_acked + 3000; }));
  EXPECT_EQ(info_of(b).bytes_received, receiver.bytes_received + 3000);
}

HUGE_CASE(KernelsSocket, ABusyConnectionEndsWhenItIsDestroyed) {
  const std::jthread echo([=] {
    for (char byte = 0; read(b, &byte, 1) == 1 && send(b, &byte, 1, MSG_NOSIGNAL) == 1;) {
    }
  });
  const auto exchanges = [=] { return send(a, "x", 1, MSG_NOSIGNAL) == 1 && read(a, scratch, 1) == 1; };
  for (int round = 0; round < 1000; ++round) ASSERT_TRUE(exchanges());
  destroy(a);
  int error = 0;
  EXPECT_TRUE(eventually([&] { return !exchanges() && (error = errno) != 0; }));
  EXPECT_EQ(error, ECONNABORTED);
  shutdown(b, SHUT_RDWR);
}

HUGE_CASE(KernelsSocket, AWriterAloneLearnsThatItIsDestroyed) {
  put(a, "x");
  destroy(a);
  int error = 0;
  EXPECT_TRUE(eventually([&] { return send(a, "x", 1, MSG_NOSIGNAL) < 0 && (error = errno) != 0; }));
  EXPECT_EQ(error, ECONNABORTED);
}

HUGE_CASE(KernelsSocket, AZeroCopyCompletionShowsInEveryWaitWhileRingsRun) {
  set_option(a, SO_ZEROCOPY, 1);
  EXPECT_GIVES(send(a, "copy", 4, MSG_ZEROCOPY), 4);
  EXPECT_TAKES(b, "copy");
  EXPECT_GIVES(mask(a, 0, 5000), kErr);
  warm_up(b, a);
  EXPECT_GIVES(mask(a, kOut), kOut | kErr);
  EXPECT_GIVES(recv(a, scratch, 1, MSG_DONTWAIT), -EAGAIN);
  EXPECT_GIVES(mask(a, kOut), kOut | kErr);
  fd_set readable{};
  FD_SET(a, &readable);
  timeval at_once{};
  EXPECT_GIVES(select(a + 1, &readable, nullptr, nullptr, &at_once), 1);
  EXPECT_EQ(events(watching(a, 0)), EPOLLERR);
}

HUGE_CASE(KernelsSocket, AnUnreadErrorQueueStopsNeitherRingsNorTimeouts) {
  set_option(a, SO_ZEROCOPY, 1);
  EXPECT_GIVES(send(a, "copy", 4, MSG_ZEROCOPY), 4);
  EXPECT_TAKES(b, "copy");
  EXPECT_GIVES(mask(a, 0, 5000), kErr);
  const RingWatch watch;
  for (int round = 0; round < 4; ++round)
    EXPECT_GIVES(meanwhile([&] { return read(a, scratch, 1); }, [&] { must(write(b, "x", 1), "write"); }), 1);
  EXPECT_TRUE(watch.carried(2));
  const timeval brief{0, 20'000};
  must(setsockopt(a, SOL_SOCKET, SO_SNDTIMEO, &brief, sizeof brief), "setsockopt");
  const std::string block = pattern(1 << 20);
  EXPECT_TRUE(eventually([&] { return outcome_of(write(a, block.data(), block.size())).value == -EAGAIN; }));
}

}  // namespace
}  // namespace nearwire::differential
