#include "control/places.hpp"

#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "control/protocol.hpp"

namespace nearwire::control {

std::vector<std::filesystem::path> state_folders() {
  const char* lab = secure_getenv("NEARWIRE_LAB");
  const auto hosts =
      std::filesystem::path("/run/nearwire/labs") / (lab != nullptr && *lab != 0 ? lab : "default") / "hosts";
  if (!std::filesystem::exists(hosts)) return {kMachineStateFolder};
  std::vector<std::filesystem::path> folders;
  for (const auto& host : std::filesystem::directory_iterator(hosts)) {
    if (std::filesystem::exists(host.path() / kSocketName)) folders.push_back(host.path());
  }
  std::ranges::sort(folders,
                    [](const auto& a, const auto& b) { return strverscmp(a.c_str(), b.c_str()) < 0; });
  return folders;
}

}  // namespace nearwire::control
