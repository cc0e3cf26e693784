#include "agent/fleet/witness/witness.hpp"

#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <thread>

#include "agent/fleet/anchors.hpp"
#include "agent/fleet/transport.hpp"
#include "agent/fleet/witness/resets.hpp"
#include "base/error.hpp"
#include "base/jobs.hpp"
#include "base/log.hpp"
#include "base/passing.hpp"

namespace nearwire::fleet::witness {
namespace {

constexpr int kOrdersBuffer = 8 << 20;  // holds the orders for some ten thousand VMs
constexpr size_t kMostKeys = 1024;

// The VM's keys follow it, and its namespace comes with it. One with no namespace ends the watch.
struct Order {
  uint64_t cookie = 0;
  Anchor anchor{};
};

struct Link {
  base::Descriptor socket;
  pid_t witness = 0;
};

Link& link_to_witness() {
  static Link link;
  return link;
}

ino_t inode_of(const base::Descriptor& netns) {
  struct stat file {};
  base::check(fstat(netns.get(), &file), "cannot look at a namespace");
  return file.st_ino;
}

class Witness {
 public:
  Witness(int socket, const WarnPartners& warn) : warn_(warn), orders_(loop_, socket) {}

  // Returns when the worker has ended.
  void run() {
    await_orders();
    loop_.run();
    listings_.await_idle(kErrorDue);
  }

 private:
  struct Watch {
    std::shared_ptr<const base::Descriptor> netns;
    Anchor anchor;
    std::vector<AddressKey> keys;
  };

  void await_orders() {
    orders_.async_wait(asio::posix::stream_descriptor::wait_read, [this](std::error_code) {
      await_orders();
      read_orders();
      watch_anchors();
    });
  }

  void read_orders() {
    std::vector<std::byte> bytes(sizeof(Order) + kMostKeys * sizeof(AddressKey));
    for (;;) {
      std::vector<base::Descriptor> files;
      const ssize_t size = base::receive_message(orders_.native_handle(), bytes, files, MSG_DONTWAIT);
      if (size < 0 && errno == EAGAIN) return;
      if (size <= 0) return watches_.clear(), loop_.stop();
      Order order;
      std::memcpy(&order, bytes.data(), sizeof order);
      std::vector<AddressKey> keys((size - sizeof order) / sizeof(AddressKey));
      std::ranges::copy(std::span(bytes).first(size).subspan(sizeof order),
                        std::as_writable_bytes(std::span(keys)).begin());
      if (files.empty()) {
        watches_.erase(order.cookie);
      } else {
        watches_[order.cookie] = {std::make_shared<const base::Descriptor>(std::move(files[0])), order.anchor,
                                  std::move(keys)};
      }
    }
  }

  void watch_anchors() {
    std::set<Anchor> anchors;
    for (const auto& [cookie, watch] : watches_) anchors.insert(watch.anchor);
    anchors_.watch(anchors);
  }

  // After an end that was not seen as it happened, the namespace may hold the next run. The worker sorts that
  // out.
  void note_end(const Anchor& anchor, Time seen_alive) {
    read_orders();
    for (auto next = watches_.begin(); next != watches_.end();) {
      const auto entry = next++;
      if (entry->second.anchor != anchor) continue;
      Watch dead = std::move(watches_.extract(entry).mapped());
      if (seen_alive == kForever)
        listings_.add(std::bind(reset_connections, std::move(dead), neighbours(), warn_));
    }
    watch_anchors();
  }

  [[nodiscard]] Neighbours neighbours() const {
    Neighbours all;
    for (const auto& [cookie, watch] : watches_) {
      for (const AddressKey& key : watch.keys) all.emplace(key.address, watch.netns);
    }
    return all;
  }

  static void reset_connections(const Watch& dead, const Neighbours& neighbours,
                                const WarnPartners& warn) try {
    const auto vm = std::make_shared<Translator>(dead.netns->get());
    SocketTable table(vm->netns());
    const std::vector<ListedSocket> sockets = table.list({}, steady_now());
    send_resets(vm, dead.keys, sockets, neighbours);
    // A program that lives on goes on using its sockets. A running worker notes and aborts them first.
    std::this_thread::sleep_for(kUnheard);
    auto partners = warn(inode_of(*dead.netns));
    for (const auto& [address, netns] : neighbours) {
      if (auto partner = partners.extract(inode_of(*netns)))
        abort_partners(netns, std::move(partner.mapped()), dead.keys);
    }
    table.reset(held_among(sockets));
  } catch (const std::exception& error) {
    log::warning("resets_not_sent", {{"error", error.what()}});
  }

  const WarnPartners& warn_;
  asio::io_context loop_{1};
  asio::posix::stream_descriptor orders_;
  Anchors anchors_{loop_, std::bind_front(&Witness::note_end, this), [](Time) {}};
  std::map<uint64_t, Watch> watches_;
  const base::JobQueue listings_{SIZE_MAX, base::JobQueue::Growth::kAtOnce};
};

[[noreturn]] void serve(int socket, const WarnPartners& warn) noexcept {
  prctl(PR_SET_NAME, "nearwire-resets");
  dup2(socket, STDIN_FILENO);
  close_range(STDERR_FILENO + 1, ~0U, 0);
  try {
    Witness(STDIN_FILENO, warn).run();
  } catch (const std::exception& error) {
    log::error("witness_failed", {{"error", error.what()}});
  }
  await_resets();
  _exit(EXIT_SUCCESS);
}

// A witness that has missed an order must not act. It is this process's child, so its number is still its
// own.
void send(const Order& order, std::span<const AddressKey> keys, std::span<const int> files) {
  Link& link = link_to_witness();
  if (!link.socket) return;
  const auto head = std::as_bytes(std::span(&order, 1));
  std::vector<std::byte> bytes(head.begin(), head.end());
  std::ranges::copy(std::as_bytes(keys.first(std::min(keys.size(), kMostKeys))), std::back_inserter(bytes));
  if (base::send_message(link.socket.get(), bytes, files, MSG_DONTWAIT) >= 0) return;
  log::error("witness_lost", {{"error", std::generic_category().message(errno)}});
  kill(link.witness, SIGKILL);
  link.socket.reset();
}

}  // namespace

void start(const WarnPartners& warn) {
  std::array<int, 2> ends{};
  base::check(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()),
              "cannot make a socket pair");
  base::Descriptor near_end(ends[0]);
  const base::Descriptor far_end(ends[1]);
  // An agent that lacks the privilege has the usual buffer.
  setsockopt(near_end.get(), SOL_SOCKET, SO_SNDBUFFORCE, &kOrdersBuffer, sizeof kOrdersBuffer);
  const pid_t child = base::check(fork(), "cannot start the witness");
  if (child == 0) serve(far_end.get(), warn);
  link_to_witness() = {std::move(near_end), child};
}

void watch(uint64_t cookie, int netns, const Resident& vm) {
  send({cookie, vm.anchor}, vm.keys, {&netns, 1});
}

void forget(uint64_t cookie) {
  send({cookie}, {}, {});
}

}  // namespace nearwire::fleet::witness
