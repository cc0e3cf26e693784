// A container's config.json, as the OCI runtime specification defines it.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>

#include "control/protocol.hpp"
#include "runtime/file_tree.hpp"

namespace nearwire::runtime {

class Bundle {
 public:
  explicit Bundle(const std::filesystem::path& folder);

  // Whether the container asks for Nearwire, by nearwire/enabled or NEARWIRE_ENABLED. It is empty if neither
  // is set. Throws if the value is not true or false.
  [[nodiscard]] std::optional<bool> wish() const;

  // Rewrites the file, so that the container is registered when it starts. Where that cannot harm it, it also
  // gets Nearwire's files, and its program is put under Nearwire.
  void adopt(const std::string& id);
  // These do the same for an `exec` in the container whose first process is `pid`. One rewrites the file that
  // describes the new process, and the other returns the words to run in place of `words`.
  void adopt_command(const std::filesystem::path& process_file, int pid) const;
  [[nodiscard]] std::vector<std::string> adopt_command(const std::vector<std::string>& words, int pid) const;

  // The VM that an adopted container makes or joins, unless it has no address or no network of its own.
  [[nodiscard]] std::optional<control::VmSpec> vm(int pid) const;
  [[nodiscard]] bool names_tenant() const;
  // If the running container has hidden Nearwire's files, the LD_PRELOAD that it would have had without them.
  [[nodiscard]] std::optional<std::string> own_preload_if_hidden(const nlohmann::json& process,
                                                                 int pid) const;
  [[nodiscard]] const nlohmann::json& first_process() const { return config_.at("process"); }
  // Whether Nearwire has been installed anew since the container, whose first process is `pid`, was made.
  [[nodiscard]] bool has_replaced_files(int pid) const;

 private:
  [[nodiscard]] std::string annotation(const std::string& key) const;
  [[nodiscard]] bool is_in_pod() const;
  [[nodiscard]] bool is_pods_sandbox() const;
  [[nodiscard]] std::string human_name(const std::string& id) const;
  [[nodiscard]] std::string tenant() const;
  [[nodiscard]] std::filesystem::path root() const;
  [[nodiscard]] FileTree files_to_be() const;
  [[nodiscard]] nlohmann::json last_mount_at(const std::filesystem::path& destination) const;
  // Where the container has Nearwire's files, or nothing.
  [[nodiscard]] std::string mounted_prefix() const;
  [[nodiscard]] std::string free_prefix() const;
  void mount_nearwire(const std::string& prefix);
  [[nodiscard]] nlohmann::json seccomp() const;
  [[nodiscard]] bool has_room_for_nearwire(const nlohmann::json& process) const;
  [[nodiscard]] nlohmann::json under_nearwire(nlohmann::json process, const FileTree& files) const;

  std::filesystem::path file_;
  nlohmann::json config_;
};

}  // namespace nearwire::runtime
