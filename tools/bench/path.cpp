#include "bench/path.hpp"

#include <algorithm>
#include <regex>
#include <sstream>

#include "base/error.hpp"

namespace nearwire::bench {

const std::vector<Path>& known_paths() {
  static const std::vector<Path> paths{
      {"tcp", Carrier::kTcp},           {"tcp-homes", Carrier::kTcp, true},
      {"sockmap", Carrier::kSockmap},   {"sockmap-homes", Carrier::kSockmap, true},
      {"nearwire", Carrier::kNearwire}, {"nearwire-homes", Carrier::kNearwire, true},
      {"bare", Carrier::kQueues},       {"floor", Carrier::kQueues, true},
  };
  return paths;
}

const Path& known_path(const std::string& name) {
  const auto found = std::ranges::find(known_paths(), name, &Path::name);
  if (found == known_paths().end()) base::fail("no path '{}': `nearwire bench --help` lists them", name);
  return *found;
}

Path parse_variant(const std::string& text) {
  std::smatch parts;
  if (!std::regex_match(text, parts, std::regex(R"(([\w.-]+)=([^,]*)((?:,[\w.]+=[^,]*)*))"))) {
    base::fail("--variant '{}' is not of the form NAME=[BUILD][,KEY=VALUE]...", text);
  }
  Path path{.name = parts[1], .carrier = Carrier::kNearwire};
  if (std::ranges::count(known_paths(), path.name, &Path::name) > 0) {
    base::fail("--variant '{}' has the name of another path", path.name);
  }
  if (parts[2].length() > 0) {
    path.build = std::filesystem::absolute(parts.str(2));
    if (!exists(path.build / "bin/nearwire")) base::fail("{} has no bin/nearwire", path.build.string());
  }
  std::istringstream assignments(parts[3]);
  for (std::string each; std::getline(assignments, each, ',');) {
    if (!each.empty()) (std::isupper(each[0]) != 0 ? path.environment : path.settings).push_back(each);
  }
  return path;
}

}  // namespace nearwire::bench
