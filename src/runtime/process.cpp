#include "runtime/process.hpp"

#include <fmt/format.h>
#include <sys/xattr.h>

#include <algorithm>
#include <climits>
#include <set>
#include <sstream>

#include "front/common/elf_file.hpp"
#include "front/common/script.hpp"

namespace nearwire::runtime {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using Found = FileTree::Found;

// The number that the host has for a container's user or group, or -1.
int64_t on_host(int64_t id, const json& mappings) {
  for (const json& range : mappings) {
    const int64_t offset = id - range.at("containerID").get<int64_t>();
    if (offset >= 0 && offset < range.at("size")) return range.at("hostID").get<int64_t>() + offset;
  }
  return mappings.empty() ? id : -1;
}

std::string path_of(const Found& found) {
  return fmt::format("/proc/self/fd/{}", found.file->get());
}

class Examiner {
 public:
  Examiner(const json& process, const FileTree& files, const json& system)
      : process_(process), files_(files), folder_(process.value("cwd", "/")) {
    const json user = process.value("user", json::object());
    user_ = on_host(user.value("uid", int64_t{0}), system.value("uidMappings", json::array()));
    json groups = user.value("additionalGids", json::array());
    groups.push_back(user.value("gid", int64_t{0}));
    for (const int64_t group : groups)
      groups_.insert(on_host(group, system.value("gidMappings", json::array())));
    // Only root keeps a capability through an exec.
    const json bounding = process.value("/capabilities/bounding"_json_pointer, json::array());
    has_all_rights_ = user.value("uid", int64_t{0}) == 0 && !system.contains("uidMappings") &&
                      std::count(bounding.begin(), bounding.end(), "CAP_DAC_OVERRIDE") > 0;
  }

  [[nodiscard]] WayIn way_in() const {
    const Found entry = find_command(process_.at("args").at(0));
    if (!S_ISREG(entry.status.st_mode)) return WayIn::kLibrary;
    const front::Script script(path_of(entry).c_str());
    return way_for(script.interpreter() != nullptr ? find(script.interpreter()) : entry, entry);
  }

 private:
  [[nodiscard]] Found find(const fs::path& path) const { return files_.find(folder_ / path); }

  [[nodiscard]] Found find_command(const std::string& name) const {
    if (name.find('/') != std::string::npos) return find(name);
    std::istringstream folders(variable_of(process_, "PATH=").value_or(""));
    for (std::string folder; std::getline(folders, folder, ':');) {
      Found found = find(fs::path(folder) / name);
      // runc refuses a program that it finds in a relative folder.
      if (found.file) return folder.starts_with('/') ? found : Found{};
    }
    return {};
  }

  [[nodiscard]] bool may_execute(const struct stat& file) const {
    if (has_all_rights_) return S_ISDIR(file.st_mode) || (file.st_mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
    const mode_t bit = file.st_uid == user_ ? S_IXUSR : groups_.contains(file.st_gid) ? S_IXGRP : S_IXOTH;
    return (file.st_mode & bit) != 0;
  }

  // Whether the process can execute it by the rights that it keeps, and gains no others by that.
  [[nodiscard]] bool is_plain(const Found& found) const {
    return S_ISREG(found.status.st_mode) && !found.is_noexec && may_execute(found.status) &&
           std::ranges::all_of(found.folders, [this](const auto& each) { return may_execute(each); }) &&
           (found.status.st_mode & (S_ISUID | S_ISGID)) == 0 &&
           getxattr(path_of(found).c_str(), "security.capability", nullptr, 0) < 0;
  }

  [[nodiscard]] WayIn way_for(const Found& found, const Found& entry) const {
    if (!S_ISREG(found.status.st_mode)) return WayIn::kLibrary;
    const front::OpenFile file(path_of(found).c_str());
    const front::ElfFile program(file.descriptor());
    if (program.is_foreign()) return WayIn::kNone;
    const std::string front_end = variable_of(process_, "NEARWIRE_FRONT_END=").value_or("");
    if (!program.valid()) return WayIn::kLibrary;
    const bool may_launch = front_end != "libc" && is_plain(found) && is_plain(entry);
    if (program.segment(PT_INTERP) == nullptr) return may_launch ? WayIn::kLauncher : WayIn::kNone;
    char linker[PATH_MAX];
    const bool needs_loader = may_launch && (front_end == "raw" || program.is_go());
    return needs_loader && program.read_interpreter(linker) && is_plain(find(linker)) ? WayIn::kLauncher
                                                                                      : WayIn::kLibrary;
  }

  const json& process_;
  const FileTree& files_;
  fs::path folder_;
  int64_t user_;
  std::set<int64_t> groups_;
  bool has_all_rights_;
};

}  // namespace

std::optional<std::string> variable_of(const json& process, std::string_view name) {
  std::optional<std::string> value;
  for (const std::string variable : process.value("env", json::array())) {
    if (variable.starts_with(name)) value = variable.substr(name.size());
  }
  return value;
}

void set_variable(json& process, std::string_view name, const std::string& value) {
  auto variables = process.value("env", std::vector<std::string>{});
  std::erase_if(variables, [name](const std::string& each) { return each.starts_with(name); });
  variables.push_back(std::string(name) + value);
  process["env"] = variables;
}

WayIn way_in(const json& process, const FileTree& files, const json& system) {
  return Examiner(process, files, system).way_in();
}

}  // namespace nearwire::runtime
