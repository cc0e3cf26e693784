// Programs that make checked requests and the servers that answer them, running on a rig. Any wrong byte or
// lost call is an exception.
#pragma once

#include "bench/meter.hpp"
#include "larkspur/control.hpp"

namespace nearwire::bench {

using Processes = std::vector<std::unique_ptr<Process>>;

class Workload {
 public:
  // How the clients make up a load.
  enum class Sharing {
    kTheyDivideIt,  // each is told the load of a whole host, and knows its part
    kEvenly,        // each is told an even part
  };

  // The clients take Larkspur's control lines. Returns when each has said that it is ready. If they are
  // `retrying`, a lost call is no exception.
  Workload(const Rig& rig, Processes servers, Processes clients, Sharing sharing = Sharing::kEvenly,
           bool retrying = false);

  void add_servers(Processes servers);
  void set_load(const larkspur::Load& load);
  // Stops the load, and returns when every request has been answered, with the counts since the last
  // measurement.
  larkspur::Report drain();
  // Returns when so many requests have been answered since the last measurement, with their counts.
  larkspur::Report await_requests(uint64_t count);
  // Measures the load that is running, and goes on until a request is answered if none was. `meanwhile` takes
  // the place of a pause.
  Figures measure(Seconds time);
  Figures measure(const std::function<void()>& meanwhile);
  // Only the figures that need no word with the agents.
  Figures measure_without_agents(const std::function<void()>& meanwhile);
  // The same in so many parts, with the load stopped while other paths have their turns (turns.hpp).
  Figures measure_in_turns(Seconds time, int turns);
  // Measures the next stretch and stops the load. Requests that are answered later count in the latencies.
  Figures measure_to_the_end(const std::function<void()>& meanwhile);
  // Drains, then ends every client.
  void finish();

  uint64_t verified_bytes() const { return verified_bytes_; }

 private:
  std::pair<Meter, larkspur::Report> watch(const std::function<void()>& meanwhile);
  larkspur::Report watch(Meter& meter, const std::function<void()>& meanwhile);
  void ask_for_reports();
  larkspur::Report read_reports();
  void write_line(Process& client, const std::string& line);
  std::string read_line(Process& client);
  std::string complaints() const;

  const Rig& rig_;
  Processes servers_;
  Processes clients_;
  Sharing sharing_;
  bool retrying_;
  larkspur::Load load_;
  uint64_t verified_bytes_ = 0;
};

}  // namespace nearwire::bench
