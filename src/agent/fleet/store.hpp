// The directory on disk, for the next agent of this boot: a host that crashes while this one's agent is down
// cannot say which VMs it had. Losing the files costs nothing while other hosts are up.
//
// fleet.records has the whole directory, and is written now and then. fleet.recent has the last changes, and
// is written at each. fleet.doubts has the hosts that have stopped answering, and fleet.departures the VMs
// in transit. fleet.pulse says when the VMs' processes were last watched. Each begins with a line that gives
// the format and the boot. No call waits for a stalled disk.
#pragma once

#include <atomic>
#include <deque>
#include <filesystem>

#include "agent/fleet/detector.hpp"
#include "agent/fleet/directory.hpp"
#include "agent/fleet/memory_copy.hpp"
#include "base/background_writer.hpp"

namespace nearwire::fleet {

class Store {
 public:
  struct Contents {
    std::vector<AddressRecord> records;
    std::vector<AddressRecord> departures;    // the records of the VMs that are leaving this host
    std::vector<Detector::Suspect> suspects;  // so that a restart does not put their verdicts off
  };

  // `memfd` is for a MemoryCopy, which is believed before the files.
  Store(std::filesystem::path folder, uint64_t boot, int memfd = -1);

  // A file that is only on a stalled disk counts as empty.
  [[nodiscard]] Contents load() const;
  void save(const std::vector<AddressRecord>& changed, const Directory& directory);
  void save_suspects(const std::vector<Detector::Suspect>& hosts);
  void save_departures(const std::vector<AddressRecord>& records);
  // When the VMs' processes were last being watched, for the next worker. Any thread may call these two. A
  // new supervisor's is told a time up to a second earlier, unless the agent stopped in order.
  void save_pulse(Time now);
  [[nodiscard]] Time last_pulse() const;

  // Waits until all that was saved has been written. False if that takes longer than `limit`.
  bool flush(Time limit);

 private:
  // What follows the header, or nothing if the file is not of this boot and format.
  [[nodiscard]] std::string read(size_t file) const;
  void write(size_t file, const std::string& body);
  void write_pulse(Time now);
  [[nodiscard]] Time last_pulse_on_disk() const;

  std::filesystem::path folder_;
  std::string header_;
  MemoryCopy memory_;
  base::BackgroundWriter writer_;
  std::atomic<Time> pulse_ = kNever;
  std::atomic<Time> written_pulse_ = kNever;
  std::deque<AddressRecord> recent_;
  size_t changes_until_whole_ = 0;
  std::optional<std::vector<Detector::Suspect>> suspects_;  // as last saved
  std::optional<std::string> departures_;                   // the same
};

}  // namespace nearwire::fleet
