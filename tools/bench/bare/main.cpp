// Larkspur on bare rings: `bare-larkspur MEMORY_FILE OPTIONS...`. Each pair of processes shares one ring each
// way for all its connections. A process polls with sched_yield for 200 us, then sleeps on a futex.
#include <linux/futex.h>
#include <poll.h>
#include <sched.h>
#include <sys/syscall.h>

#include <bit>
#include <utility>

#include "bench/bare/ring.hpp"
#include "larkspur/clock.hpp"
#include "larkspur/program.hpp"

namespace nearwire::bench {
namespace {

using larkspur::Events;
using larkspur::Stream;

constexpr size_t kMaxVms = 64;
constexpr int64_t kSpin = 200'000;
constexpr int64_t kLookAtDescriptors = 20 * larkspur::kMillisecond;

struct Host {
  struct alignas(64) Inbox {
    std::atomic<uint64_t> senders;  // one bit for each ring that may hold frames
    std::atomic<uint32_t> asleep;
  };
  Inbox inboxes[kMaxVms];
  BareRing rings[kMaxVms][kMaxVms];  // by receiver, then sender
};

// A label is the connector's number for the stream, times four, plus one of these.
enum Purpose : uint32_t { kOpen, kToAcceptor, kToConnector };

class BareTransport final : public larkspur::Transport {
 public:
  BareTransport(Host& host, size_t index) : host_(host), index_(index) {}

  Stream connect(size_t vm) override {
    const auto stream = static_cast<uint32_t>(streams_.size());
    streams_.push_back({vm, stream * 4 + kToAcceptor});
    while (!host_.rings[vm][index_].put(stream * 4 + kOpen, {}, 0, 0)) sched_yield();
    notify(vm);
    connected_.push_back(stream);
    return stream;
  }

  size_t send(Stream stream, std::span<const iovec> pieces, size_t size) override {
    const auto [vm, label] = streams_[stream];
    for (size_t sent = 0; sent < size; sent += BareRing::kLargestFrame) {
      if (!host_.rings[vm][index_].put(label, pieces, sent, std::min(size - sent, BareRing::kLargestFrame))) {
        blocked_.push_back(stream);
        return sent;
      }
      notify(vm);
    }
    return size;
  }

  void abort(Stream /*stream*/) override { base::fail("a bare ring cannot recover from a wrong message"); }

  void watch(int descriptor) override { watched_.push_back({descriptor, POLLIN, 0}); }

  bool wait(int64_t deadline, Events& events) override {
    const int64_t start = larkspur::now();
    if (start >= next_look_) {
      next_look_ = start + kLookAtDescriptors;
      if (poll(watched_.data(), watched_.size(), 0) > 0) return true;
    }
    if (connected_.empty())
      await_frames(start, blocked_.empty() ? std::min(deadline, next_look_) : start + 1);
    for (const Stream stream : std::exchange(connected_, {})) events.on_connected(stream);
    for (uint64_t senders = inbox().senders.exchange(0); senders != 0; senders &= senders - 1) {
      drain(std::countr_zero(senders), events);
    }
    for (const Stream stream : std::exchange(blocked_, {})) events.on_writable(stream);
    return false;
  }

 private:
  struct Route {
    size_t vm;
    uint32_t label;
  };

  Host::Inbox& inbox() { return host_.inboxes[index_]; }

  void notify(size_t vm) {
    Host::Inbox& theirs = host_.inboxes[vm];
    theirs.senders.fetch_or(uint64_t{1} << index_);
    if (theirs.asleep != 0 && theirs.asleep.exchange(0) != 0)
      syscall(SYS_futex, &theirs.asleep, FUTEX_WAKE, 1);
  }

  void await_frames(int64_t start, int64_t deadline) {
    for (int64_t time = start; inbox().senders == 0 && time < deadline; time = larkspur::now()) {
      if (time < start + kSpin) {
        sched_yield();
        continue;
      }
      inbox().asleep = 1;
      const timespec timeout{0, deadline - time};
      if (inbox().senders == 0) syscall(SYS_futex, &inbox().asleep, FUTEX_WAIT, 1, &timeout);
      inbox().asleep = 0;
    }
  }

  void drain(size_t vm, Events& events) {
    std::vector<Stream>& accepted = accepted_[vm];
    for (Frame frame{}; host_.rings[index_][vm].take(frame, buffer_);) {
      const uint32_t number = frame.label / 4;
      if (frame.label % 4 == kOpen) {
        accepted.resize(std::max<size_t>(accepted.size(), number + 1));
        accepted[number] = streams_.size();
        streams_.push_back({vm, number * 4 + kToConnector});
        events.on_accepted(accepted[number]);
      } else {
        events.on_bytes(frame.label % 4 == kToAcceptor ? accepted[number] : number, {buffer_, frame.size});
      }
    }
  }

  Host& host_;
  size_t index_;
  std::vector<Route> streams_;
  std::vector<Stream> accepted_[kMaxVms];  // by the connector's number
  std::vector<Stream> connected_;
  std::vector<Stream> blocked_;
  std::vector<pollfd> watched_;
  int64_t next_look_ = 0;
  alignas(64) char buffer_[BareRing::kLargestFrame] = {};
};

}  // namespace
}  // namespace nearwire::bench

int main(int argc, char** argv) {
  using namespace nearwire;
  return larkspur::run_program(argc - 1, argv + 1, [&](const larkspur::Topology& topology, size_t index) {
    if (topology.hosts.size() > 1 || topology.vms.size() > bench::kMaxVms) {
      base::fail("bare rings join one host of at most {} VMs", bench::kMaxVms);
    }
    return std::make_unique<bench::BareTransport>(bench::map_shared<bench::Host>(argv[1]), index);
  });
}
