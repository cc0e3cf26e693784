#include <sys/prctl.h>

#include <condition_variable>
#include <deque>
#include <iostream>
#include <latch>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "bench/asker/io.hpp"
#include "bench/asker/roles.hpp"
#include "bench/asker/script.hpp"
#include "bench/asker/waiter.hpp"
#include "larkspur/arrivals.hpp"
#include "larkspur/control.hpp"
#include "larkspur/random.hpp"
#include "larkspur/report.hpp"
#include "larkspur/sockets.hpp"

namespace nearwire::bench {
namespace {

using larkspur::kNever;
using larkspur::now;

// Enough for a connection to have shown traffic and been paired before the clock starts, however many there
// are.
constexpr uint64_t kExchangesBeforeTiming = 20;

// The longest that a thread in an open loop goes without looking for orders.
constexpr int64_t kLongestWait = 20 * larkspur::kMillisecond;

// The control thread's orders to the asking threads. These take no lock for a request: each compares one
// number.
class Orders {
 public:
  explicit Orders(size_t threads) : threads_(threads) {}

  // Gives every thread a new load or, with none, takes its report. Returns when all have obeyed.
  larkspur::Report give(const std::optional<larkspur::Load>& load) {
    std::unique_lock lock(mutex_);
    load_ = load;
    left_ = threads_;
    ++number_;
    given_.notify_all();
    obeyed_.wait(lock, [&] { return left_ == 0; });
    return std::exchange(reports_, {});
  }

  uint64_t number() const { return number_.load(std::memory_order_relaxed); }

  // Waits for an order after number `last`. Returns its load, or else takes the report.
  std::optional<larkspur::Load> obey(uint64_t last, larkspur::Report& report) {
    std::unique_lock lock(mutex_);
    given_.wait(lock, [&] { return number_ != last; });
    if (!load_) reports_ += std::exchange(report, {});
    if (--left_ == 0) obeyed_.notify_one();
    return load_;
  }

 private:
  const size_t threads_;
  std::atomic<uint64_t> number_ = 0;  // of the latest order
  std::mutex mutex_;                  // guards all below
  std::condition_variable given_;
  std::condition_variable obeyed_;
  std::optional<larkspur::Load> load_;
  size_t left_ = 0;  // threads that have yet to obey
  larkspur::Report reports_;
};

// One thread's connections. Each request goes to an idle connection chosen evenly.
class Asker {
 public:
  Asker(const AskerOptions& options, const Script& script, size_t thread)
      : options_(options),
        script_(script),
        thread_(thread),
        random_(larkspur::mix(larkspur::mix(options.seed, getpid()), thread)),
        io_(make_io(options, script.payload(), false)),
        waiter_(make_waiter(options.wait)) {
    for (const std::string& address : options.addresses) servers_.emplace_back(address, options.port);
  }

  void add_connection() {
    idle_.push_back(connections_.size());
    connections_.emplace_back();
    connect(idle_.back());
  }

  void make_one(const Exchange& exchange) {
    start(idle_.size() - 1, exchange, now());
    while (in_flight() > 0) receive(kNever);
  }

  // On all at once, since one poll of a long list takes milliseconds.
  void touch_all() {
    for (uint64_t round = 0; round < kExchangesBeforeTiming; ++round) {
      while (!idle_.empty()) start(idle_.size() - 1, next_for(idle_.back()), now());
      while (in_flight() > 0) receive(kNever);
    }
  }

  [[noreturn]] void run(Orders& orders) {
    larkspur::Load load;
    for (uint64_t obeyed = 0;;) {
      const bool resting = load.rate == 0 && load.concurrency == 0 && in_flight() == 0;
      if (resting || orders.number() != obeyed) {
        report_.in_flight = in_flight();
        if (const auto whole = orders.obey(obeyed++, report_)) {
          load = whole->part(thread_, options_.threads);
          arrivals_.set_rate(load.rate, load.ramp);
        }
        time_ = now();
      }
      const int64_t deadline = make_requests(load);
      if (deadline != kNever || in_flight() > 0) receive(deadline);
    }
  }

 private:
  struct Connection {
    base::Descriptor socket;
    uint16_t port = 0;
    uint64_t count = 0;
    uint64_t last_count = 0;  // after which it is closed
    int64_t started = 0;
    bool in_head = false;
    std::string head;
    std::string_view expected;
  };

  size_t in_flight() const { return connections_.size() - idle_.size(); }

  // Makes the requests that are due, and returns when the next will be.
  int64_t make_requests(const larkspur::Load& load) {
    const auto start_one = [&](int64_t due) {
      const size_t place = random_.below(idle_.size());
      start(place, next_for(idle_[place]), due);
    };
    while (in_flight() < load.concurrency && !idle_.empty()) start_one(time_);
    if (load.rate == 0) return kNever;
    const int64_t time = now();
    for (; arrivals_.next() <= time && !idle_.empty(); arrivals_.advance()) start_one(arrivals_.next());
    return idle_.empty() ? kNever : std::min(arrivals_.next(), time + kLongestWait);
  }

  const Exchange& next_for(size_t number) {
    if (!connections_[number].socket) connect(number);
    return script_.exchange(connections_[number].port, connections_[number].count++);
  }

  void connect(size_t number) {
    Connection& connection = connections_[number];
    const larkspur::Endpoint& server = servers_[number % servers_.size()];
    connection.socket = larkspur::open_socket(server, 0);
    base::check(::connect(connection.socket.get(), server.address(), server.size()), "connect to {}",
                server.text());
    connection.count = 0;
    connection.last_count = options_.lifetime > 0 ? 1 + random_.below(options_.lifetime) : UINT64_MAX;
    connection.port = port_of(connection.socket.get(), getsockname);
    waiter_->set(number, connection.socket.get());
  }

  void start(size_t place, const Exchange& exchange, int64_t time) {
    const size_t number = std::exchange(idle_[place], idle_.back());
    idle_.pop_back();
    Connection& connection = connections_[number];
    larkspur::compute_for(options_.work_us * larkspur::kMicrosecond);
    connection.started = time;
    connection.in_head = http_;
    connection.expected = exchange.reply;
    io_->send(connection.socket.get(), exchange.request);
    report_.bytes += exchange.request.size();
  }

  // Returns what follows the head.
  static std::string_view skip_head(Connection& connection, std::string_view bytes) {
    const size_t before = connection.head.size();
    const size_t end = connection.head.append(bytes.substr(0, 512)).find("\r\n\r\n");
    if (end == std::string::npos && connection.head.size() < 512) return {};
    if (end == std::string::npos || !connection.head.starts_with("HTTP/1.1 200 "))
      base::fail("wrong HTTP head");
    connection.head.clear();
    connection.in_head = false;
    return bytes.substr(end + 4 - before);
  }

  void receive(int64_t deadline) {
    ready_.clear();
    waiter_->wait(ready_, deadline);
    for (const size_t number : ready_) {
      Connection& connection = connections_[number];
      const auto bytes = io_->receive(connection.socket.get());
      if (bytes) {
        report_.bytes += bytes->size();
        consume(connection.expected, connection.in_head ? skip_head(connection, *bytes) : *bytes);
        if (bytes->empty() || !connection.expected.empty() || closing_) continue;
      } else if (!closing_ || !connection.expected.empty()) {
        base::fail("the server closed a connection");
      }
      if (closing_ || connection.count == connection.last_count) {
        connection.socket.reset();
        waiter_->set(number, -1);
      }
      time_ = now();
      ++report_.requests;
      report_.latency.add(time_ - connection.started);
      idle_.push_back(number);
    }
  }

  const AskerOptions& options_;
  const Script& script_;
  const size_t thread_;
  std::vector<larkspur::Endpoint> servers_;
  const bool http_ = options_.protocol.starts_with("http");
  const bool closing_ = options_.protocol == "http-close";
  larkspur::Random random_;
  larkspur::Arrivals arrivals_{random_.next()};
  std::unique_ptr<Io> io_;
  std::unique_ptr<Waiter> waiter_;
  std::vector<Connection> connections_;
  std::vector<size_t> idle_;
  std::vector<size_t> ready_;
  int64_t time_ = 0;  // of the last answer
  larkspur::Report report_;
};

}  // namespace

void ask(const AskerOptions& options) {
  if (options.connections < options.threads) base::fail("each thread needs a connection");
  // The default slack of 50 us would be added to the latency of every request in an open loop.
  base::check(prctl(PR_SET_TIMERSLACK, 1), "prctl");
  const Script script(options);
  std::deque<Asker> askers;
  for (size_t thread = 0; thread < options.threads; ++thread) askers.emplace_back(options, script, thread);
  for (size_t i = 0; i < options.connections; ++i) askers[i % askers.size()].add_connection();
  for (const Exchange& exchange : script.preparation()) askers[0].make_one(exchange);

  Orders orders(options.threads);
  std::latch ready(static_cast<ptrdiff_t>(options.threads));
  for (Asker& asker : askers) {
    std::thread(or_exit, [&] {
      if (!options.cold) asker.touch_all();
      ready.count_down();
      asker.run(orders);
    }).detach();
  }
  or_exit([&] {
    ready.wait();
    std::cout << R"({"ready":true})" << std::endl;
    for (std::string line; std::getline(std::cin, line);) {
      const std::optional<larkspur::Load> load = larkspur::parse_control_line(line);
      const larkspur::Report report = orders.give(load);
      if (!load) std::cout << nlohmann::json(report) << std::endl;
    }
  });
  std::_Exit(0);
}

}  // namespace nearwire::bench
