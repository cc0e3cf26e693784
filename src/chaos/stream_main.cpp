#include <CLI/CLI.hpp>
#include <iostream>

#include "chaos/stream.hpp"

namespace {

using namespace nearwire::chaos;

int run(int argc, char** argv) {
  StreamSettings settings;
  std::string listener;
  std::vector<std::string> peers;
  std::string style = "epoll";
  const std::map<std::string, Readiness> evented{
      {"poll", Readiness::kPoll}, {"epoll", Readiness::kEpollLevel}, {"edge", Readiness::kEpollEdge}};

  CLI::App app{
      "Exchanges byte-exact streams with its like, and records what it wrote, read and saw. After "
      "SIGTERM it finishes its own calls, and answers until it is killed."};
  app.add_option("--listen", listener, "ADDRESS:PORT, with this VM's own address")->required();
  app.add_option("--record", settings.record, "A new file, whose name ends in .ends")->required();
  app.add_option("--peer", peers, "ADDRESS:PORT of a stream program to call");
  app.add_option("--style", style, "How it waits")
      ->check(CLI::IsMember({"blocking", "poll", "epoll", "edge"}));
  app.add_option("--calls", settings.calls, "Calls to keep going")->check(CLI::Range(0, 10'000));
  app.add_option("--seed", settings.seed, "Different for each program");
  app.add_option("--pace", settings.pace, "Multiplies the rests between bursts")
      ->check(CLI::Range(0.0, 1000.0));
  app.add_flag("--plain", settings.program.plain, "Notes in the record that it runs without Nearwire");
  CLI11_PARSE(app, argc, argv);

  settings.program.listener = parse_endpoint(listener);
  style.copy(settings.program.style.data(), settings.program.style.size() - 1);
  for (const std::string& peer : peers) settings.peers.push_back(parse_endpoint(peer));
  if (style == "blocking") serve_with_threads(settings);
  serve_with_events(settings, evented.at(style));
}

}  // namespace

int main(int argc, char** argv) {
  try {
    return run(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "chaos-stream: " << error.what() << '\n';
    return 1;
  }
}
