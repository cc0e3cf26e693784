// The names of containers, which Podman and Docker do not tell their runtime.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <string>

namespace nearwire::runtime {

// Empty unless the process is a conmon, which calls Podman's runtime and then watches the container.
inline std::string name_from_conmon(pid_t process) {
  std::ifstream words("/proc/" + std::to_string(process) + "/cmdline");
  std::string word;
  if (!std::getline(words, word, '\0') || !word.ends_with("conmon")) return "";
  while (std::getline(words, word, '\0')) {
    if (word == "-n" || word == "--name") return std::getline(words, word, '\0') ? word : "";
  }
  return "";
}

// Docker keeps a folder for each container, from which it mounts /etc/hostname. That may be the folder of
// another, whose network this one shares. Empty for any other engine.
inline std::string field_from_docker(const std::filesystem::path& hostname_file, const std::string& id,
                                     const char* field) {
  if (!hostname_file.is_absolute()) return "";
  std::ifstream file(hostname_file.parent_path().parent_path() / id / "config.v2.json");
  const auto container = nlohmann::json::parse(file, nullptr, false);
  return container.is_object() ? container.value(field, "") : "";
}

inline std::string name_from_docker(const std::filesystem::path& hostname_file, const std::string& id) {
  const std::string name = field_from_docker(hostname_file, id, "Name");
  return name.starts_with('/') ? name.substr(1) : name;
}

}  // namespace nearwire::runtime
