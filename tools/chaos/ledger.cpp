#include "chaos/ledger.hpp"

#include <CLI/CLI.hpp>

#include "chaos/dice.hpp"

namespace nearwire::chaos {

StreamSettings parse_stream_settings(int argc, char** argv) {
  StreamSettings settings;
  std::string listener;
  std::vector<std::string> peers;
  std::string style = "epoll";
  CLI::App app{
      "Exchanges byte-exact streams with its like, and records what it wrote, read and saw. After SIGTERM it "
      "finishes its own calls, and answers until it is killed."};
  app.add_option("--listen", listener, "ADDRESS:PORT, with this VM's own address")->required();
  app.add_option("--record", settings.record, "A new file, whose name ends in .ends")->required();
  app.add_option("--peer", peers, "ADDRESS:PORT of a stream program to call");
  app.add_option("--style", style,
                 "How it waits: blocking, poll, epoll or edge. With hands it blocks, and forks, lends and "
                 "passes its sockets");
  app.add_option("--calls", settings.calls, "Calls to keep going")->check(CLI::Range(0, 10'000));
  app.add_option("--seed", settings.seed, "Different for each program");
  app.add_option("--pace", settings.pace, "Multiplies the rests between bursts")
      ->check(CLI::Range(0.0, 1000.0));
  app.add_flag("--plain", settings.program.plain, "Notes in the record that it runs without Nearwire");
  app.add_flag("--default-sockets", settings.program.default_sockets,
               "Sets no keepalive, and leaves Nagle's algorithm on");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    std::exit(app.exit(error));
  }
  settings.program.listener = parse_endpoint(listener);
  style.copy(settings.program.style.data(), settings.program.style.size() - 1);
  for (const std::string& peer : peers) settings.peers.push_back(parse_endpoint(peer));
  if (peers.empty()) settings.calls = 0;
  return settings;
}

End& Ledger::enter_call(uint32_t local_port) {
  Dice dice(Dice::mix(settings_.seed) + Dice::mix(++dialled_));
  End end;
  end.opened = now();
  end.key = dice.next();
  end.local = {settings_.program.listener.address, local_port};
  end.remote = dice.one_of(settings_.peers);
  return recorder_.add(end);
}

End& Ledger::enter_answer(Endpoint remote) {
  End end;
  end.opened = end.established = now();
  end.role = Role::kAnswerer;
  end.local = settings_.program.listener;
  end.remote = remote;
  return recorder_.add(end);
}

}  // namespace nearwire::chaos
