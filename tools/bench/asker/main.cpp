// A plain socket client, and an echo server for it, that check every byte. They time each socket interface,
// and stock servers, without knowing what carries their connections.
#include <CLI/CLI.hpp>
#include <iostream>
#include <thread>

#include "bench/asker/roles.hpp"
#include "bench/asker/script.hpp"
#include "larkspur/sockets.hpp"

namespace nearwire::bench {
namespace {

// Other threads may be blocked for good, so this does not unwind.
void or_exit(const std::function<void()>& work) {
  try {
    work();
  } catch (const std::exception& error) {
    std::cerr << "asker: " << error.what() << std::endl;
    std::_Exit(1);
  }
}

void define_options(CLI::App& app, AskerOptions& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--address", options.address, "The server's");
  app.add_option("--port", options.port, "The server's");
  app.add_option("--protocol", options.protocol, "http-close makes a connection for each request")
      ->check(CLI::IsMember({"echo", "redis", "memcached", "http", "http-close"}));
  app.add_option("--io", options.io, "Calls that move the bytes")
      ->check(CLI::IsMember({"read", "readv", "recvmsg", "sendfile", "splice"}));
  app.add_option("--wait", options.wait, "Call that waits")
      ->check(CLI::IsMember({"block", "select", "poll", "epoll"}));
  app.add_option("--memory", options.memory, "Use a bare ring in this file, for one blocking connection");
  app.add_option("--seed", options.seed, "Decides the bytes");
  app.add_option("--size", options.size, "Of an echo request or a stored value")
      ->check(CLI::Range(1, 1 << 26));
  app.add_option("--reply-size", options.reply_size, "Of an echo reply, if it differs")
      ->check(CLI::Range(1, 1 << 26));
  app.add_option("--threads", options.threads)->check(CLI::Range(1, 1024));
  app.add_option("--connections", options.connections, "Of all threads")->check(CLI::Range(1, 100'000));
  app.add_option("--in-flight", options.in_flight, "Requests of each thread")->check(CLI::PositiveNumber);
  app.add_option("--warmup", options.warmup, "Seconds")->check(CLI::NonNegativeNumber);
  app.add_option("--seconds", options.seconds, "Of each window")->check(CLI::PositiveNumber);
  app.add_option("--windows", options.windows, "How many to time and report")->check(CLI::PositiveNumber);
}

}  // namespace

void in_threads(size_t count, const std::function<void(size_t)>& work) {
  std::vector<std::jthread> threads;
  for (size_t number = 1; number < count; ++number) {
    threads.emplace_back([&work, number] { or_exit([&] { work(number); }); });
  }
  or_exit([&] { work(0); });
}

}  // namespace nearwire::bench

int main(int argc, char** argv) {
  using namespace nearwire;
  CLI::App app{"Asks a server for seeded bytes, and checks them.", "asker"};
  bench::AskerOptions options;
  bool answering = false;
  std::string site;
  bench::define_options(app, options);
  app.add_flag("--answer", answering, "Be the echo server");
  app.add_option("--write-site", site, "Only write the files for an HTTP server")
      ->check(CLI::ExistingDirectory);
  CLI11_PARSE(app, argc, argv);

  bench::or_exit([&] {
    if (options.reply_size == 0) options.reply_size = options.size;
    if (options.connections < options.threads) base::fail("each thread needs a connection");
    if (!site.empty()) return bench::Script(options).write_site(site);
    larkspur::prepare_for_sockets();
    answering ? bench::answer(options) : bench::ask(options);
  });
}
