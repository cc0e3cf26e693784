#include "runtime/image.hpp"

#include <cstdlib>
#include <fstream>
#include <optional>
#include <regex>
#include <set>

#include "base/files.hpp"
#include "runtime/engines.hpp"

namespace nearwire::runtime {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using Pairs = std::set<std::pair<std::string, std::string>>;

// A bundle is STORE/DRIVER-containers/ID/userdata, and an image is STORE/DRIVER-images/ID.
constexpr std::string_view kContainers = "-containers";

// Nothing if the container is not Podman's, and empty if it has no image.
std::optional<std::string> image_of(const fs::path& bundle) {
  const fs::path container = bundle.parent_path();
  if (!container.parent_path().native().ends_with(kContainers)) return std::nullopt;
  for (const char* name : {"containers.json", "volatile-containers.json"}) {
    const fs::path list = container.parent_path() / name;
    if (!exists(list)) continue;
    for (const json& each : json::parse(base::read_file(list))) {
      if (each.at("id") == container.filename().native()) return each.value("image", "");
    }
  }
  return std::nullopt;
}

// A transient container has its bundle outside the store, and an image may be in an additional one.
std::vector<fs::path> possible_stores(const fs::path& of_bundle, fs::path root) {
  std::vector stores{of_bundle};
  for (; root.has_relative_path(); root = root.parent_path()) {
    if (root.parent_path().has_relative_path()) stores.push_back(root.parent_path());
  }
  const std::regex quoted_path(R"(["'](/[^"']*)["'])");
  const char* const chosen = secure_getenv("CONTAINERS_STORAGE_CONF");
  for (const char* settings : {chosen != nullptr ? chosen : "", "/etc/containers/storage.conf",
                               "/usr/share/containers/storage.conf"}) {
    std::ifstream lines(settings);
    for (std::string line; std::getline(lines, line);) {
      line = line.substr(0, line.find('#'));
      for (std::sregex_iterator each(line.begin(), line.end(), quoted_path), end; each != end; ++each)
        stores.emplace_back(each->str(1));
    }
  }
  return stores;
}

std::vector<fs::path> folders_of(const std::string& image, const fs::path& bundle, const fs::path& root) {
  const fs::path list = bundle.parent_path().parent_path();
  std::string driver = list.filename();
  driver.resize(driver.size() - kContainers.size());
  std::vector<fs::path> folders;
  for (const fs::path& store : possible_stores(list.parent_path(), root)) {
    const fs::path folder = store / (driver + "-images") / image;
    if (std::error_code absent; exists(folder, absent)) folders.push_back(folder);
  }
  return folders;
}

// Podman's parser merges repeated keys and ignores their case, so a pair counts wherever it stands.
void add_pairs(const fs::path& manifest, Pairs& pairs) {
  std::string key;
  std::ignore = json::parse(base::read_file(manifest), [&](int, json::parse_event_t event, json& part) {
    if (event == json::parse_event_t::key) key = part;
    if (event == json::parse_event_t::value)
      pairs.emplace(key, part.is_string() ? part.get<std::string>() : "");
    return true;
  });
}

// An image keeps each manifest that it was pulled with, under a name in base 64.
Pairs pairs_of(const fs::path& image) {
  Pairs pairs;
  add_pairs(image / "manifest", pairs);
  for (const fs::path& file : fs::directory_iterator(image)) {
    if (file.filename().native().starts_with("=bWFuaWZlc3Qt")) add_pairs(file, pairs);  // "manifest-"
  }
  return pairs;
}

// An engine may trim what stands before the name.
bool lacks(const Pairs& configuration, const std::string& variable) {
  return !configuration.empty() && std::ranges::none_of(configuration, [&](const auto& pair) {
    return pair.second.ends_with(variable);
  });
}

}  // namespace

json images_annotations(const json& annotations, const fs::path& bundle, const fs::path& root) try {
  const std::string image = image_of(bundle).value_or("");
  if (image.empty()) return json::object();
  Pairs pairs;
  for (const fs::path& folder : folders_of(image, bundle, root)) pairs.merge(pairs_of(folder));
  if (pairs.empty()) return annotations;
  json found = json::object();
  for (const auto& [key, value] : annotations.items()) {
    if (pairs.contains({key, value})) found[key] = value;
  }
  return found;
} catch (const std::exception&) {
  return annotations;
}

bool podmans_image_lacks(const std::string& variable, const fs::path& bundle, const fs::path& root) try {
  const std::optional<std::string> image = image_of(bundle);
  if (!image || image->empty()) return image.has_value();
  Pairs configuration;
  for (const fs::path& folder : folders_of(*image, bundle, root)) {
    for (const fs::path& file : fs::directory_iterator(folder)) {
      if (file.filename().native().starts_with("=c2hhMjU2O")) add_pairs(file, configuration);  // "sha256:"
    }
  }
  return lacks(configuration, variable);
} catch (const std::exception&) {
  return false;
}

// The file is STORE/containers/ID/hostname, and an image is named ALGORITHM:DIGEST.
bool dockers_image_lacks(const std::string& variable, const fs::path& hostname_file,
                         const std::string& id) try {
  std::string image = field_from_docker(hostname_file, id, "Image");
  if (image.empty()) return false;
  std::ranges::replace(image, ':', '/');
  const fs::path store = hostname_file.parent_path().parent_path().parent_path();
  Pairs configuration;
  add_pairs(store / "image" / field_from_docker(hostname_file, id, "Driver") / "imagedb/content" / image,
            configuration);
  return lacks(configuration, variable);
} catch (const std::exception&) {
  return false;
}

}  // namespace nearwire::runtime
