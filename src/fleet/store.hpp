#pragma once

#include <filesystem>

#include "base/descriptor.hpp"
#include "fleet/directory.hpp"

namespace nearwire::fleet {

// The directory on disk, for the next agent of this boot: a host that crashes while this one's agent is down
// cannot say which VMs it had. Losing the file, or its end, costs nothing while other hosts are up.
class Store {
 public:
  Store(std::filesystem::path path, uint64_t boot);

  [[nodiscard]] std::vector<Record> load() const;
  // Appends, or writes the whole directory anew if the file has grown long. Logs a failure and carries on.
  void save(const std::vector<Record>& changed, const Directory& directory);

 private:
  std::filesystem::path path_;
  std::string header_;
  base::Descriptor file_;
  size_t appended_ = 0;
};

}  // namespace nearwire::fleet
