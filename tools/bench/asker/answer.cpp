// The echo server, in each of the shapes that real servers have.
#include <fcntl.h>
#include <netinet/in.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/passing.hpp"
#include "bench/asker/io.hpp"
#include "bench/asker/roles.hpp"
#include "bench/asker/script.hpp"
#include "bench/asker/waiter.hpp"
#include "larkspur/clock.hpp"
#include "larkspur/sockets.hpp"

namespace nearwire::bench {
namespace {

using base::check;
using base::Descriptor;

class Server {
 public:
  explicit Server(const AskerOptions& options) : options_(options), script_(options) {}

  // An event loop with a listener of its own.
  [[noreturn]] void loop(const Descriptor& listener) const {
    const auto io = new_io();
    const auto waiter = make_waiter(options_.wait);
    std::vector<Caller> callers(1);  // by the waiter's numbers, of which the listener has the first
    std::vector<size_t> unused;
    waiter->set(0, listener.get());
    for (std::vector<size_t> ready;; ready.clear()) {
      waiter->wait(ready, larkspur::kNever);
      for (const size_t number : ready) {
        if (number == 0) {
          if (unused.empty()) unused.push_back(callers.size()), callers.emplace_back();
          callers[unused.back()] = greet(accept_from(listener));
          waiter->set(unused.back(), callers[unused.back()].socket.get());
          unused.pop_back();
        } else if (!hear(*io, callers[number])) {
          callers[number] = {};
          waiter->set(number, -1);
          unused.push_back(number);
        }
      }
    }
  }

  // Serves one connection to its end by blocking calls.
  void converse(Io& io, Descriptor socket) const {
    for (Caller caller = greet(std::move(socket)); hear(io, caller);) continue;
  }

  std::unique_ptr<Io> new_io() const { return make_io(options_, script_.payload(), true); }

  static Descriptor accept_from(const Descriptor& listener) {
    return Descriptor(check(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC), "accept"));
  }

 private:
  struct Caller {
    Descriptor socket;
    uint16_t port = 0;
    uint64_t count = 0;         // of requests answered
    std::string_view expected;  // the rest of the next
  };

  Caller greet(Descriptor socket) const {
    const uint16_t port = port_of(socket.get(), getpeername);
    return {std::move(socket), port, 0, script_.exchange(port, 0).request};
  }

  // Reads once, and replies if that completes a request. False once the caller has left.
  bool hear(Io& io, Caller& caller) const {
    const auto bytes = io.receive(caller.socket.get());
    if (!bytes) return false;
    consume(caller.expected, *bytes);
    if (!caller.expected.empty()) return true;
    larkspur::compute_for(options_.work_us * larkspur::kMicrosecond);
    io.send(caller.socket.get(), script_.exchange(caller.port, caller.count).reply);
    caller.expected = script_.exchange(caller.port, ++caller.count).request;
    return true;
  }

  const AskerOptions& options_;
  const Script script_;
};

void in_child(const std::function<void()>& work) {
  if (check(fork(), "fork") > 0) return;
  or_exit(work);
  std::_Exit(0);
}

// Every listener is made before any is used, so that connections spread over them all.
void run_loops(const Server& server, const AskerOptions& options, const larkspur::Endpoint& endpoint) {
  std::vector<Descriptor> listeners(options.processes * options.threads);
  for (Descriptor& listener : listeners) listener = larkspur::listen_at(endpoint, 0, true);
  const auto run_process = [&](size_t process) {
    const std::span own = std::span(listeners).subspan(process * options.threads, options.threads);
    for (Descriptor& other : listeners) {
      if (&other < own.data() || &other > &own.back()) other.reset();
    }
    for (const Descriptor& listener : own.subspan(1)) {
      std::thread(or_exit, [&] { server.loop(listener); }).detach();
    }
    server.loop(own.front());
  };
  for (size_t process = 1; process < options.processes; ++process) in_child([&] { run_process(process); });
  or_exit([&] { run_process(0); });
}

// Each worker serves one connection after another, as `next` gives them.
void start_workers(const Server& server, size_t count, const std::function<Descriptor()>& next) {
  for (size_t worker = 0; worker < count; ++worker) {
    in_child([&] {
      for (const auto io = server.new_io();;) server.converse(*io, next());
    });
  }
}

// As inetd does it: the new program has the connection as its standard input.
void exec_for(const Descriptor& socket, const AskerOptions& options) {
  std::vector<char*> words;
  for (const std::string& word : options.own_command) {
    words.push_back(const_cast<char*>(word == "--answer=exec" ? "--answer=stdin" : word.c_str()));
  }
  words.push_back(nullptr);
  check(dup2(socket.get(), STDIN_FILENO), "dup2");
  check(execv(words[0], words.data()), "exec");
}

// Returns what the first process does with each connection that it accepts.
std::function<void(Descriptor)> hand_over(const Server& server, const AskerOptions& options) {
  if (options.answer == "thread") {
    return [&](Descriptor socket) {
      std::thread(or_exit, [&, number = socket.release()] {
        server.converse(*server.new_io(), Descriptor(number));
      }).detach();
    };
  }
  if (options.answer == "fork") {
    return
        [&](Descriptor socket) { in_child([&] { server.converse(*server.new_io(), std::move(socket)); }); };
  }
  if (options.answer == "exec")
    return [&](Descriptor socket) { in_child([&] { exec_for(socket, options); }); };

  std::array<int, 2> ends{};
  check(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  start_workers(server, options.processes, [&] {
    std::array<std::byte, 1> message{};
    std::vector<Descriptor> passed;
    check(base::receive_message(ends[1], message, passed), "receive a connection");
    return std::move(passed.at(0));
  });
  return [ends](Descriptor socket) {
    check(base::send_message(ends[0], std::array<std::byte, 1>{}, std::array{socket.get()}),
          "pass a connection");
  };
}

}  // namespace

uint16_t port_of(int socket, int (*name)(int, sockaddr*, socklen_t*)) {
  sockaddr_in6 address{};  // IPv4 keeps its port in the same place
  socklen_t size = sizeof address;
  base::check(name(socket, reinterpret_cast<sockaddr*>(&address), &size), "get a socket's address");
  return ntohs(address.sin6_port);
}

void answer(const AskerOptions& options) {
  const Server server(options);
  if (options.answer == "stdin") return server.converse(*server.new_io(), Descriptor(STDIN_FILENO));
  if (std::signal(SIGCHLD, SIG_IGN) == SIG_ERR) base::fail_errno("ignore SIGCHLD");
  const larkspur::Endpoint endpoint(options.addresses.at(0), options.port);
  if (options.answer == "loops") return run_loops(server, options, endpoint);

  const Descriptor listener = larkspur::listen_at(endpoint, 0);
  if (options.answer == "prefork") {
    start_workers(server, options.processes, [&] { return Server::accept_from(listener); });
    for (;;) pause();
  }
  for (const auto take = hand_over(server, options);;) take(Server::accept_from(listener));
}

}  // namespace nearwire::bench
