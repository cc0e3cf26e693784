// A plain socket client, and an echo server for it, that check every byte. They time each socket interface,
// and stock servers, without knowing what carries their connections.
#include <CLI/CLI.hpp>
#include <iostream>

#include "bench/asker/roles.hpp"
#include "bench/asker/script.hpp"
#include "larkspur/control.hpp"
#include "larkspur/sockets.hpp"

namespace nearwire::bench {
namespace {

void define_options(CLI::App& app, AskerOptions& options) {
  app.option_defaults()->always_capture_default();
  app.footer(larkspur::kControlHelp);
  app.add_option("--address", options.addresses, "The server's; connections go to several in turn")
      ->required();
  app.add_option("--port", options.port, "The server's");
  app.add_option("--protocol", options.protocol,
                 "http-close makes a connection for each request. A service answers a body, whose size is "
                 "drawn up to --size, with all but its first byte")
      ->check(CLI::IsMember(
          {"echo", "redis", "memcached", "http", "http-close", "http-service", "framed-service"}));
  app.add_option("--io", options.io, "Calls that move the bytes")
      ->check(CLI::IsMember({"read", "readv", "recvmsg", "sendfile", "splice"}));
  app.add_option("--wait", options.wait, "Call that waits")
      ->check(CLI::IsMember({"block", "select", "poll", "epoll"}));
  app.add_option("--memory", options.memory, "Use a bare queue in this file, for one blocking connection");
  app.add_option("--seed", options.seed, "Decides the bytes");
  app.add_option("--size", options.size, "Of an echo request or a stored value")
      ->check(CLI::Range(1, 1 << 26));
  app.add_option("--reply-size", options.reply_size, "Of an echo reply, if it differs")
      ->check(CLI::Range(1, 1 << 26));
  app.add_option("--threads", options.threads)->check(CLI::Range(1, 1024));
  app.add_option("--connections", options.connections, "Of all threads")->check(CLI::Range(1, 100'000));
  app.add_option("--lifetime", options.lifetime,
                 "Replace each connection after 1 to so many requests; 0: never");
  app.add_option("--work-us", options.work_us, "Microseconds of computing for each request")
      ->check(CLI::Range(0, 1'000'000));
  app.add_flag("--cold", options.cold, "Do not use each connection a few times before being ready");
  app.add_option(
         "--answer", options.answer,
         "Be the echo server. `loops` has an event loop in each thread; the others serve each connection "
         "by blocking calls, in a new thread, a new process, a new program, one of the processes, or one "
         "of the processes to which the first has passed it")
      ->check(CLI::IsMember({"loops", "thread", "fork", "exec", "prefork", "pass", "stdin"}));
  app.add_option("--processes", options.processes, "Of the echo server")->check(CLI::Range(1, 10'000));
}

}  // namespace

void or_exit(const std::function<void()>& work) {
  try {
    work();
  } catch (const std::exception& error) {
    std::cerr << "asker: " << error.what() << std::endl;
    std::_Exit(1);
  }
}

}  // namespace nearwire::bench

int main(int argc, char** argv) {
  using namespace nearwire;
  CLI::App app{"Asks a server for seeded bytes, and checks them.", "asker"};
  bench::AskerOptions options;
  options.own_command.assign(argv, argv + argc);
  std::string site;
  bench::define_options(app, options);
  app.add_option("--write-site", site, "Only write the files for an HTTP server")
      ->check(CLI::ExistingDirectory);
  CLI11_PARSE(app, argc, argv);

  bench::or_exit([&] {
    if (options.reply_size == 0) options.reply_size = options.size;
    if (!site.empty()) return bench::Script(options).write_site(site);
    larkspur::prepare_for_sockets();
    options.answer.empty() ? bench::ask(options) : bench::answer(options);
  });
}
