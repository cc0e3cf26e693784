// The floor: Larkspur with the cheapest transport that we know, to show how far Nearwire is from the limit.
// Run as `floor-larkspur MEMORY_FILE OPTIONS...`, where the file is huge, sparse and shared by all.
//
// Two services of one host share one queue each way for all their connections. A writer tells its readers of
// news only when it next waits, so that it is not preempted by the first reader that it wakes. A reader with
// no news sleeps at once, in the epoll set that also carries its TCP connections to other hosts.
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <bit>
#include <thread>
#include <utility>

#include "bench/floor/queue.hpp"
#include "larkspur/clock.hpp"
#include "larkspur/program.hpp"
#include "larkspur/tcp.hpp"

namespace nearwire::bench {
namespace {

using larkspur::Events;
using larkspur::Stream;
using PairQueue = Queue<size_t{16} << 20>;

constexpr size_t kMostVms = 256;  // on one host
// A service that always has news still asks the kernel this often: for commands, or for other hosts' calls.
constexpr int64_t kAskForCommands = 2 * larkspur::kMillisecond;
constexpr int64_t kAskForCalls = 100 * larkspur::kMicrosecond;

struct alignas(64) Inbox {
  std::atomic<uint64_t> senders[kMostVms / 64];  // a bit for each position whose queue may hold frames
  std::atomic<bool> asleep;
  int bell;                // an eventfd of the owner's
  std::atomic<pid_t> pid;  // the owner, once its bell is there
};

// One host's part of the file. VMs are numbered by their position on the host.
struct HostMemory {
  struct alignas(4096) Inboxes {
    Inbox of[kMostVms];
  };
  struct alignas(4096) Page {
    PairQueue queue;
  };
  Inboxes inboxes;
  Page queues[kMostVms][kMostVms];  // by receiver, then sender
};

// A label is the connector's number for the stream, times four, plus one of these.
enum Purpose : uint32_t { kOpen, kToAcceptor, kToConnector };

class FloorTransport final : public larkspur::Transport {
 public:
  FloorTransport(const char* file, const larkspur::Topology& topology, size_t index)
      : file_(file),
        topology_(topology),
        self_(topology.vms[index]),
        tcp_(larkspur::make_tcp_transport(topology, index)),
        inboxes_(map_shared<HostMemory::Inboxes>(file, self_.host * sizeof(HostMemory))),
        inbox_(inboxes_.of[self_.position]),
        peers_(topology.hosts[self_.host].size()) {
    if (peers_.size() > kMostVms) base::fail("the floor joins at most {} VMs on a host", kMostVms);
    wake_on(bell_.get());
    inbox_.bell = bell_.get();
    inbox_.pid = getpid();
  }

  Stream connect(size_t vm) override {
    if (topology_.vms[vm].host != self_.host) {
      ask_every_ = kAskForCalls;
      return tcp_->connect(vm);
    }
    Peer& peer = meet(topology_.vms[vm].position);
    const Stream stream = new_stream();
    routes_[stream] = {&peer, static_cast<uint32_t>(stream * 4 + kToAcceptor)};
    if (!put(peer, stream * 4 + kOpen, {}, 0, 0)) base::fail("the floor's queue is full of new connections");
    connected_.push_back(stream);
    return stream;
  }

  size_t send(Stream stream, std::span<const iovec> pieces, size_t size) override {
    if (stream >= routes_.size() || routes_[stream].peer == nullptr) {
      ask_every_ = kAskForCalls;
      return tcp_->send(stream, pieces, size);
    }
    const auto [peer, label] = routes_[stream];
    for (size_t sent = 0; sent < size; sent += kLargestFrame) {
      if (!put(*peer, label, pieces, sent, std::min(size - sent, kLargestFrame))) {
        blocked_.push_back(stream);
        return sent;
      }
    }
    return size;
  }

  void abort(Stream /*stream*/) override { base::fail("the floor cannot recover from a wrong message"); }
  void watch(int descriptor) override { tcp_->watch(descriptor); }
  void wake_on(int bell) override { tcp_->wake_on(bell); }

  bool wait(int64_t deadline, Events& events) override {
    ring_held_bells();
    const int64_t time = larkspur::now();
    // Nobody says when a full queue has room again, so a blocked writer tries again soon.
    if (!blocked_.empty()) deadline = std::min(deadline, time + kAskForCalls);
    bool may_sleep = connected_.empty() && !has_news();
    if (may_sleep) {
      inbox_.asleep = true;
      may_sleep = !has_news();
    }
    bool watched = false;
    if (may_sleep || time - last_asked_ >= ask_every_) {
      last_asked_ = time;
      watched = tcp_->wait(may_sleep ? deadline : 0, events);
    }
    inbox_.asleep.store(false, std::memory_order_relaxed);

    for (const Stream stream : std::exchange(connected_, {})) events.on_connected(stream);
    for (size_t word = 0; word * 64 < peers_.size(); ++word) {
      for (uint64_t bits = inbox_.senders[word].exchange(0); bits != 0; bits &= bits - 1) {
        drain(meet(word * 64 + std::countr_zero(bits)), events);
      }
    }
    for (const Stream stream : std::exchange(blocked_, {})) events.on_writable(stream);
    return watched;
  }

 private:
  struct Peer {
    PairQueue* in = nullptr;
    PairQueue* out = nullptr;
    Inbox* inbox = nullptr;
    base::Descriptor bell;
    bool held = false;             // it has news that it has not been told of
    std::vector<Stream> accepted;  // by the connector's number
  };

  struct Route {
    Peer* peer = nullptr;  // none for a stream on TCP
    uint32_t label = 0;
  };

  PairQueue* map_queue(size_t to, size_t from) const {
    const size_t offset = self_.host * sizeof(HostMemory) + offsetof(HostMemory, queues) +
                          (to * kMostVms + from) * sizeof(HostMemory::Page);
    return &map_shared<PairQueue>(file_, offset);
  }

  Peer& meet(size_t position) {
    Peer& peer = peers_[position];
    if (peer.in != nullptr) return peer;
    peer.in = map_queue(self_.position, position);
    peer.out = map_queue(position, self_.position);
    peer.inbox = &inboxes_.of[position];
    while (peer.inbox->pid == 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    const base::Descriptor process(
        static_cast<int>(base::check(syscall(SYS_pidfd_open, peer.inbox->pid.load(), 0), "pidfd_open")));
    peer.bell.reset(static_cast<int>(
        base::check(syscall(SYS_pidfd_getfd, process.get(), peer.inbox->bell, 0), "take a peer's bell")));
    return peer;
  }

  // TCP's streams are descriptors, so holding one keeps the two kinds of number apart.
  Stream new_stream() {
    const auto stream = static_cast<Stream>(base::check(dup(bell_.get()), "dup"));
    routes_.resize(std::max(routes_.size(), stream + 1));
    return stream;
  }

  bool put(Peer& peer, uint32_t label, std::span<const iovec> pieces, size_t skip, size_t size) {
    if (!std::exchange(peer.held, true)) held_.push_back(&peer);
    return peer.out->put(label, pieces, skip, size);
  }

  void ring_held_bells() {
    for (Peer* peer : held_) {
      peer->held = false;
      Inbox& theirs = *peer->inbox;
      theirs.senders[self_.position / 64].fetch_or(uint64_t{1} << self_.position % 64);
      if (theirs.asleep && theirs.asleep.exchange(false)) eventfd_write(peer->bell.get(), 1);
    }
    held_.clear();
  }

  bool has_news() const {
    return std::ranges::any_of(inbox_.senders, [](const auto& word) { return word != 0; });
  }

  void drain(Peer& peer, Events& events) {
    for (Frame frame{}; peer.in->take(frame, buffer_);) {
      const uint32_t number = frame.label / 4;
      if (frame.label % 4 == kOpen) {
        peer.accepted.resize(std::max<size_t>(peer.accepted.size(), number + 1));
        const Stream stream = peer.accepted[number] = new_stream();
        routes_[stream] = {&peer, number * 4 + kToConnector};
        events.on_accepted(stream);
      } else {
        events.on_bytes(frame.label % 4 == kToAcceptor ? peer.accepted[number] : number,
                        {buffer_, frame.size});
      }
    }
  }

  const char* file_;
  const larkspur::Topology& topology_;
  const larkspur::Vm& self_;
  std::unique_ptr<Transport> tcp_;
  base::Descriptor bell_{base::check(eventfd(0, EFD_CLOEXEC), "eventfd")};
  HostMemory::Inboxes& inboxes_;
  Inbox& inbox_;
  std::vector<Peer> peers_;        // by position
  std::vector<Route> routes_;      // by stream
  std::vector<Peer*> held_;        // those to tell of news at the next wait
  std::vector<Stream> connected_;  // new streams that the service has yet to hear of
  std::vector<Stream> blocked_;    // streams that found their queue full
  int64_t ask_every_ = kAskForCommands;
  int64_t last_asked_ = 0;
  alignas(64) char buffer_[kLargestFrame] = {};
};

}  // namespace
}  // namespace nearwire::bench

int main(int argc, char** argv) {
  using namespace nearwire;
  return larkspur::run_program(argc - 1, argv + 1, [&](const larkspur::Topology& topology, size_t index) {
    return std::make_unique<bench::FloorTransport>(argv[1], topology, index);
  });
}
