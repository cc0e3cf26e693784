// Decides which namespaces are registered as VMs, and with which tenant. The operator's commands, the
// container runtimes, the CNI plugin, services and discovery all have a say, and the operator has the last.
#pragma once

#include "agent/daemon/checkpoints.hpp"
#include "agent/daemon/containers.hpp"
#include "agent/daemon/discovery.hpp"
#include "agent/daemon/settings.hpp"
#include "agent/daemon/store.hpp"

namespace nearwire::agent {

class Registrar {
 public:
  // `save` stores the fields of `records` that have no rows of their own.
  Registrar(asio::io_context& loop, std::filesystem::path state_folder, const Settings& settings,
            Store& store, Records& records, Registry& registry, fleet::CrashMonitor& crashes,
            std::function<void()> save);

  // Once the registry has an earlier worker's VMs back.
  void recover();
  // Starts discovery, and reads the containers' files.
  void find_vms();
  // Takes in what the state folder was too slow to give `find_vms`.
  void admit_waiting_containers();
  void look_after_containers() { containers_.look_after_heirs(); }
  void note_gone(const std::string& name, uint64_t admission, bool unseen);
  void leave(bool on, bool for_removal);

  // Must see each request first. It gives a container's request the name of its VM.
  void prepare(nlohmann::json& request);
  // False if the command is none of its own.
  bool obey(const std::string& command, const nlohmann::json& request, const Respond& respond);
  // For a request about a VM under QEMU, to which it may add the tenant. Returns how to answer that.
  Respond follow_machine(nlohmann::json& request, bool is_known, const Respond& respond);

 private:
  using Enrolments = std::vector<control::Enrolment>;

  std::optional<nlohmann::json> carry_out(const std::string& command, const nlohmann::json& request);
  nlohmann::json add(const nlohmann::json& request, Registry::Entrance entrance);
  // For a VM that is added with no tenant, and has none by its namespace. Nothing if it keeps the default.
  [[nodiscard]] std::optional<std::string> tenant_of_arrival(const control::VmSpec& vm,
                                                             const Enrolments& enrolments,
                                                             bool had_none) const;
  nlohmann::json note_enrolments(const nlohmann::json& request);
  void remove(const nlohmann::json& request);
  [[nodiscard]] std::optional<std::string> tenant_for_discovery(const std::string& name,
                                                                uint64_t netns_cookie) const;
  void note_leave(bool on, bool for_removal);
  void return_from_removal();

  asio::io_context& loop_;
  std::filesystem::path state_folder_;
  const Settings& settings_;
  Records& records_;
  Registry& registry_;
  fleet::CrashMonitor& crashes_;
  std::function<void()> save_;
  Tenants tenants_;
  Orders orders_;
  Containers containers_;
  Checkpoints checkpoints_;
  std::optional<Discovery> discovery_;
  std::future<Containers::Files> enrolments_;  // until they have been read and admitted
};

}  // namespace nearwire::agent
