// Records and timelines, put together: which ends belong to one connection, and which faults concern them.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "chaos/record.hpp"
#include "chaos/timeline.hpp"

namespace nearwire::chaos {

// One end of one connection.
struct Witness {
  const End* end = nullptr;
  const Record* record = nullptr;
  const Witness* peer = nullptr;  // null if the connection was never accepted, or that record is missing
  const Fault* death = nullptr;   // what ended its own program, whether before or after the connection
  const Fault* peer_death = nullptr;

  // The caller's, as an answerer may have been sent a wrong one.
  [[nodiscard]] uint64_t key() const;
  // The last moment at which it could have made a call on the connection.
  [[nodiscard]] Time last_alive(Time finish) const;
};

class Evidence {
 public:
  Evidence(std::vector<Record> records, Timeline timeline);
  Evidence(const Evidence&) = delete;
  Evidence& operator=(const Evidence&) = delete;
  ~Evidence() = default;

  // Reads every record and timeline under the folders.
  static Evidence read(const std::vector<std::filesystem::path>& folders);

  [[nodiscard]] const Timeline& timeline() const { return timeline_; }
  [[nodiscard]] const std::vector<Witness>& witnesses() const { return witnesses_; }

  // The faults that hit either end's VM and overlap `during`, in order of their beginnings.
  [[nodiscard]] std::vector<const Fault*> faults_around(const End& end, Interval during) const;

  // Whether one program listened there for all of that time. It listens before its first connection.
  [[nodiscard]] bool listened(Endpoint listener, Interval during) const;

  // The longest time within `during` for which the queue of `fault` let no sign of life through.
  [[nodiscard]] Time longest_silence(const Fault& fault, Interval during) const;

  // What the kernel said of either end's socket within `during`.
  [[nodiscard]] std::vector<SocketState> socket_states(const End& end, Interval during) const;

  // Both ends' records and the faults around `moment`, for someone looking for the cause.
  [[nodiscard]] std::string describe(const Witness& witness, Time moment) const;

 private:
  void pair_ends();
  [[nodiscard]] const Fault* first_death(Endpoint listener, Time after) const;

  std::vector<Record> records_;
  Timeline timeline_;
  std::vector<Witness> witnesses_;
  std::map<uint32_t, std::vector<const Fault*>> faults_by_address_;
};

}  // namespace nearwire::chaos
