#pragma once

#include <filesystem>

#include "agent/fleet/detector.hpp"
#include "agent/fleet/directory.hpp"
#include "base/descriptor.hpp"

namespace nearwire::fleet {

// The directory on disk, for the next agent of this boot: a host that crashes while this one's agent is down
// cannot say which VMs it had. Losing the file, or its end, costs nothing while other hosts are up.
class Store {
 public:
  Store(const std::filesystem::path& folder, uint64_t boot);

  [[nodiscard]] std::vector<Record> load() const;
  // Appends, or writes the whole directory anew if the file has grown long. Logs a failure and carries on.
  void save(const std::vector<Record>& changed, const Directory& directory);

  // The hosts that have stopped answering, so that a restart does not put their verdicts off.
  [[nodiscard]] std::vector<Detector::Suspect> load_suspects() const;
  void save_suspects(const std::vector<Detector::Suspect>& hosts);

 private:
  // What follows the header, or nothing if the file is not of this boot and version.
  [[nodiscard]] std::string read(const std::filesystem::path& path) const;

  std::filesystem::path path_;
  std::filesystem::path suspects_path_;
  std::optional<std::vector<Detector::Suspect>> suspects_;  // as last saved
  std::string header_;
  base::Descriptor file_;
  size_t appended_ = 0;
};

}  // namespace nearwire::fleet
