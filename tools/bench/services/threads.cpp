// threaded-service OWN TIER PEER...: a service of the meshes that runtime_scenarios.cpp describes, which
// waits as Thrift's threaded server does. Each connection has a thread, which before every read polls its
// socket beside a pipe that would stop it. Calls are made side by side, in threads of their own, on pooled
// blocking connections. A message is its length in 32 bits, and then its bytes.
#include <netinet/in.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <deque>
#include <future>
#include <iostream>
#include <map>
#include <vector>

#include "base/error.hpp"
#include "bench/asker/frame.hpp"
#include "larkspur/sockets.hpp"

namespace nearwire::bench {
namespace {

constexpr uint32_t kLongestMessage = 1 << 20;

larkspur::Endpoint endpoint(const std::string& word) {
  return {word.substr(0, word.find(':')), word.substr(word.find(':') + 1)};
}

// False at the end of the input. With a `stop` of -1 it does not poll.
bool read_all(int socket, int stop, std::span<char> bytes) {
  while (!bytes.empty()) {
    std::array<pollfd, 2> both{{{socket, POLLIN, 0}, {stop, POLLIN, 0}}};
    if (stop >= 0 && poll(both.data(), both.size(), -1) < 0 && errno != EINTR) base::fail_errno("poll");
    const ssize_t size = base::check(recv(socket, bytes.data(), bytes.size(), 0), "recv");
    if (size == 0) return false;
    bytes = bytes.subspan(size);
  }
  return true;
}

// Empty at the end of the input.
std::string read_message(int socket, int stop) {
  uint32_t size = 0;
  if (!read_all(socket, stop, {reinterpret_cast<char*>(&size), sizeof size})) return {};
  if (ntohl(size) > kLongestMessage) base::fail("wrong length");
  std::string message(ntohl(size), 0);
  if (!read_all(socket, stop, message)) base::fail("a connection ended in the middle of a message");
  return message;
}

void write_message(int socket, std::string_view message) {
  const std::string whole = framed(message);
  for (std::string_view rest = whole; !rest.empty();) {
    rest.remove_prefix(base::check(send(socket, rest.data(), rest.size(), MSG_NOSIGNAL), "send"));
  }
}

class Peer {
 public:
  explicit Peer(const std::string& word) : endpoint_(endpoint(word)) {}

  void call(std::string_view body) {
    base::Descriptor socket = take();
    write_message(socket.get(), body);
    if (read_message(socket.get(), -1) != body.substr(1)) base::fail("wrong reply");
    const std::scoped_lock lock(mutex_);
    idle_.push_back(std::move(socket));
  }

 private:
  base::Descriptor take() {
    if (const std::scoped_lock lock(mutex_); !idle_.empty()) {
      base::Descriptor oldest = std::move(idle_.front());
      idle_.pop_front();
      return oldest;
    }
    base::Descriptor socket = larkspur::open_socket(endpoint_, 0);
    base::check(connect(socket.get(), endpoint_.address(), endpoint_.size()), "connect to {}",
                endpoint_.text());
    return socket;
  }

  const larkspur::Endpoint endpoint_;
  std::mutex mutex_;
  std::deque<base::Descriptor> idle_;
};

void make_calls(const std::string& body, size_t tier, const std::vector<Peer*>& peers) {
  const auto route = [&](size_t place) { return static_cast<uint8_t>(body.at(4 * tier + place)); };
  const auto call = [&](size_t number) { peers[route(1 + number) % peers.size()]->call(body); };
  std::vector<std::future<void>> others;
  for (size_t number = 1; number <= route(0) % 3; ++number) {
    others.push_back(std::async(std::launch::async, call, number));
  }
  call(0);
  for (auto& other : others) other.get();
}

void serve(const std::vector<std::string>& words) {
  const size_t tier = std::stoul(words.at(1));
  std::map<std::string, Peer> known;
  std::vector<Peer*> peers;
  for (const std::string& word : std::span(words).subspan(2)) {
    peers.push_back(&known.try_emplace(word, word).first->second);
  }
  std::array<int, 2> stop{};
  base::check(pipe(stop.data()), "pipe");
  const base::Descriptor listener = larkspur::listen_at(endpoint(words[0]), 0);
  for (;;) {
    // An exception in this thread ends the process.
    std::thread([&,
                 socket = base::Descriptor(base::check(accept(listener.get(), nullptr, nullptr), "accept"))] {
      for (std::string body; !(body = read_message(socket.get(), stop[0])).empty();) {
        if (!peers.empty()) make_calls(body, tier, peers);
        write_message(socket.get(), std::string_view(body).substr(1));
      }
    }).detach();
  }
}

}  // namespace
}  // namespace nearwire::bench

int main(int argc, char** argv) try {
  if (argc < 3) nearwire::base::fail("expected OWN TIER PEER..., with each address as HOST:PORT");
  nearwire::bench::serve({argv + 1, argv + argc});
} catch (const std::exception& error) {
  std::cerr << "threaded-service: " << error.what() << '\n';
  return 1;
}
