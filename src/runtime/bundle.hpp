// A container's config.json, as the OCI runtime specification defines it.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>

#include "control/enrolments.hpp"
#include "runtime/file_tree.hpp"
#include "runtime/pod.hpp"

namespace nearwire::runtime {

class Bundle {
 public:
  explicit Bundle(const std::filesystem::path& folder);

  // Whether the container asks for Nearwire, by nearwire/enabled or NEARWIRE_ENABLED. It is empty if neither
  // is set, or if an image or a pod may have set the variable to true. Throws if the value is not true or
  // false.
  [[nodiscard]] std::optional<bool> wish(const std::string& id) const;

  // Rewrites the file, so that the container is registered when it starts. Where that cannot harm it, it also
  // gets Nearwire's files, and its program is put under Nearwire.
  void adopt(const std::string& id);
  // Podman's export makes this file the container's lasting description. So a checkpoint takes Nearwire out
  // of its command, and each later start takes out the mounts, which only the restore needs.
  void prepare_export() const;
  void undo_earlier_adoption();
  // These do what `adopt` does for an `exec` in the container whose first process is `pid`. One rewrites the
  // file that describes the new process, and the other returns the words to run in place of `words`.
  void adopt_command(const std::filesystem::path& process_file, int pid) const;
  [[nodiscard]] std::vector<std::string> adopt_command(const std::vector<std::string>& words, int pid) const;

  // The VM that an adopted container makes or joins, unless it has no network of its own. One that is not
  // adopted or has no address has one only if it names a tenant, which any later VM there must get.
  [[nodiscard]] std::optional<control::VmSpec> vm(int pid) const;
  [[nodiscard]] control::Choices choices() const;
  // If the running container has hidden Nearwire's files, the LD_PRELOAD that it would have had without them.
  [[nodiscard]] std::optional<std::string> own_preload_if_hidden(const nlohmann::json& process,
                                                                 int pid) const;
  [[nodiscard]] const nlohmann::json& first_process() const { return config_.at("process"); }
  // Gives the container, whose first process is `pid`, the new launcher if an upgrade has deleted its own.
  void renew_launcher(int pid) const;
  // The host's folder from which the container has the library and the loader, or nothing.
  [[nodiscard]] std::filesystem::path parts() const;
  // For a restored container, whose mounts name the files of the host that it was made on.
  void take_parts_from(const std::filesystem::path& folder);
  // The network namespace that its engine has made for it, or nothing.
  [[nodiscard]] std::string given_netns() const;
  // By nearwire/move-seconds. Throws if that is no number.
  [[nodiscard]] std::chrono::seconds longest_move() const;

 private:
  // Without those that are in doubt.
  [[nodiscard]] nlohmann::json annotations() const;
  [[nodiscard]] bool is_podmans() const;
  [[nodiscard]] std::string own_id() const;
  [[nodiscard]] bool is_adopted() const;
  [[nodiscard]] std::string annotation(const std::string& key) const;
  [[nodiscard]] std::optional<Pod> pod() const;
  [[nodiscard]] std::string default_name(const std::string& id) const;
  [[nodiscard]] std::filesystem::path hostname_file() const;  // on the host. Empty if none is mounted
  [[nodiscard]] std::string name() const;
  [[nodiscard]] std::string tenant() const;
  [[nodiscard]] std::filesystem::path root() const;
  [[nodiscard]] FileTree files_to_be() const;
  [[nodiscard]] nlohmann::json last_mount_at(const std::filesystem::path& destination) const;
  // Where the container has Nearwire's files, or nothing.
  [[nodiscard]] std::string mounted_prefix() const;
  [[nodiscard]] std::string free_prefix() const;
  void mount_nearwire(const std::string& prefix);
  void restore_command(nlohmann::json& process) const;
  [[nodiscard]] nlohmann::json seccomp() const;
  [[nodiscard]] bool has_room_for_nearwire(const nlohmann::json& process) const;
  [[nodiscard]] nlohmann::json under_nearwire(nlohmann::json process, const FileTree& files) const;

  std::filesystem::path file_;
  nlohmann::json config_;
  nlohmann::json doubted_;  // the annotations that its image may have given it
};

}  // namespace nearwire::runtime
