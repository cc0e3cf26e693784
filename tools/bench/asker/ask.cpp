#include <barrier>
#include <iostream>
#include <nlohmann/json.hpp>

#include "bench/asker/io.hpp"
#include "bench/asker/roles.hpp"
#include "bench/asker/script.hpp"
#include "bench/asker/waiter.hpp"
#include "larkspur/clock.hpp"
#include "larkspur/random.hpp"
#include "larkspur/report.hpp"
#include "larkspur/sockets.hpp"

namespace nearwire::bench {
namespace {

using larkspur::now;

// Enough for a connection to have shown traffic and been paired before the clock starts, however many there
// are.
constexpr uint64_t kExchangesBeforeTiming = 20;

// One thread's connections, in a closed loop. Each request goes to an idle connection chosen evenly.
class Asker {
 public:
  Asker(const AskerOptions& options, const Script& script, size_t thread)
      : options_(options),
        script_(script),
        random_(larkspur::mix(options.seed, thread)),
        io_(make_io(options, script.payload(), false)),
        waiter_(make_waiter(options.wait)) {}

  void add_connection() {
    idle_.push_back(connections_.size());
    connections_.emplace_back();
    connect(idle_.back());
  }

  void make_one(const Exchange& exchange) {
    start(idle_.size() - 1, exchange, now());
    while (in_flight() > 0) receive();
  }

  // On all at once, since one poll of a long list takes milliseconds.
  void touch_all() {
    for (uint64_t round = 0; round < kExchangesBeforeTiming; ++round) {
      while (!idle_.empty()) start(idle_.size() - 1, next_for(idle_.back()), now());
      while (in_flight() > 0) receive();
    }
  }

  larkspur::Report run(double seconds) {
    report_ = {};
    time_ = now();
    for (const int64_t end = time_ + larkspur::nanoseconds(seconds); time_ < end || in_flight() > 0;
         receive()) {
      while (time_ < end && in_flight() < options_.in_flight && !idle_.empty()) {
        const size_t place = random_.below(idle_.size());
        start(place, next_for(idle_[place]), time_);
      }
    }
    return report_;
  }

 private:
  struct Connection {
    base::Descriptor socket;
    uint16_t port = 0;
    uint64_t count = 0;
    int64_t started = 0;
    bool in_head = false;
    std::string head;
    std::string_view expected;
  };

  size_t in_flight() const { return connections_.size() - idle_.size(); }

  const Exchange& next_for(size_t number) {
    return script_.exchange(connections_[number].port, connections_[number].count++);
  }

  void connect(size_t number) {
    Connection& connection = connections_[number];
    connection.socket = larkspur::open_socket(server_, 0);
    base::check(::connect(connection.socket.get(), server_.address(), server_.size()), "connect to {}",
                server_.text());
    connection.port = port_of(connection.socket.get(), getsockname);
    waiter_->set(number, connection.socket.get());
  }

  void start(size_t place, const Exchange& exchange, int64_t time) {
    const size_t number = std::exchange(idle_[place], idle_.back());
    idle_.pop_back();
    Connection& connection = connections_[number];
    if (!connection.socket) connect(number);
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

  void receive() {
    ready_.clear();
    waiter_->wait(ready_);
    for (const size_t number : ready_) {
      Connection& connection = connections_[number];
      const auto bytes = io_->receive(connection.socket.get());
      if (bytes) {
        report_.bytes += bytes->size();
        consume(connection.expected, connection.in_head ? skip_head(connection, *bytes) : *bytes);
        if (bytes->empty() || !connection.expected.empty() || closing_) continue;
      } else if (closing_ && connection.expected.empty()) {
        connection.socket.reset();
      } else {
        base::fail("the server closed a connection");
      }
      time_ = now();
      ++report_.requests;
      report_.latency.add(time_ - connection.started);
      idle_.push_back(number);
    }
  }

  const AskerOptions& options_;
  const Script& script_;
  const larkspur::Endpoint server_{options_.address, options_.port};
  const bool http_ = options_.protocol.starts_with("http");
  const bool closing_ = options_.protocol == "http-close";
  larkspur::Random random_;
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
  const Script script(options);
  std::vector<std::unique_ptr<Asker>> askers;
  for (size_t thread = 0; thread < options.threads; ++thread) {
    askers.push_back(std::make_unique<Asker>(options, script, thread));
  }
  for (size_t i = 0; i < options.connections; ++i) askers[i % askers.size()]->add_connection();
  for (const Exchange& exchange : script.preparation()) askers[0]->make_one(exchange);

  std::vector<larkspur::Report> reports(options.threads);
  bool warm = false;
  std::barrier window_ends(static_cast<ptrdiff_t>(options.threads), [&]() noexcept {
    larkspur::Report total;
    for (const auto& report : reports) total += report;
    std::cout << (std::exchange(warm, true) ? nlohmann::json(total) : nlohmann::json{{"ready", true}})
              << std::endl;
  });
  in_threads(options.threads, [&](size_t thread) {
    askers[thread]->touch_all();
    for (size_t window = 0; window <= options.windows; ++window) {
      reports[thread] = askers[thread]->run(window == 0 ? options.warmup : options.seconds);
      window_ends.arrive_and_wait();
    }
  });
}

}  // namespace nearwire::bench
