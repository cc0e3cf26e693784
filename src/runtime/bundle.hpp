// A container's config.json, as the OCI runtime specification defines it.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>

#include "control/protocol.hpp"

namespace nearwire::runtime {

class Bundle {
 public:
  explicit Bundle(const std::filesystem::path& folder);

  // Whether the container asks for Nearwire, by nearwire/enabled or NEARWIRE_ENABLED. It is empty if neither
  // is set. Throws if the value is not true or false.
  [[nodiscard]] std::optional<bool> wish() const;

  // Rewrites the file, so that the container has Nearwire's files and starts its program through them.
  void adopt(const std::string& id);
  // Rewrites the file that describes the process of an `exec` in an adopted container.
  void adopt_command(const std::filesystem::path& process_file) const;

  // The words that put a command in the container under Nearwire. There are none unless it was adopted.
  [[nodiscard]] std::vector<std::string> launcher() const;

  // The VM that an adopted container makes or joins, unless it has no address or no network of its own.
  [[nodiscard]] std::optional<control::VmSpec> vm(int pid) const;

 private:
  [[nodiscard]] std::string annotation(const std::string& key) const;
  [[nodiscard]] bool is_in_pod() const;
  [[nodiscard]] bool is_pods_sandbox() const;
  [[nodiscard]] std::string human_name(const std::string& id) const;
  [[nodiscard]] std::string tenant() const;
  void mount_nearwire();
  void put_under_nearwire(nlohmann::json& process) const;

  std::filesystem::path file_;
  nlohmann::json config_;
};

}  // namespace nearwire::runtime
