// What an agent must remember for its successor. One copy goes to the state folder and one to the supervisor,
// and the newer is believed, so a worker recovers even if the folder was emptied or put back from a backup.
// While the folder's disk is stalled or full, a spare copy under /run stands in for it.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "agent/vms/policy.hpp"
#include "base/background_writer.hpp"
#include "control/enrolments.hpp"

namespace nearwire::agent {

struct VmRecord {
  control::VmSpec spec;
  uint64_t netns_cookie = 0;
  bool discovered = false;
  bool departed = false;
  std::string destination;
  uint64_t run =
      0;  // what the fleet calls this run of the VM. Release 0.3.0 has none, and used the incarnation
  std::vector<control::Enrolment> enrolments{};  // of a container, in case the state folder loses them
  std::vector<pid_t> stragglers{};               // of a removed VM, whose record lasts only while they do

  [[nodiscard]] uint64_t run_in_fleet() const { return run != 0 ? run : spec.incarnation; }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(VmRecord, spec, netns_cookie, discovered, departed,
                                                destination, run, enrolments, stragglers)

// A VM whose crash was found late. The processes that started while no agent watched may be its own.
struct UnseenDeath {
  VmRecord vm;
  int64_t found_ms = 0;  // on the steady clock
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(UnseenDeath, vm, found_ms)

// Changes made by command, on top of the configuration.
struct Adjustments {
  Policy policy;
  int64_t budget = -1;    // negative: as configured
  bool has_left = false;  // the agent registers no VM by itself
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Adjustments, policy, budget, has_left)

struct Records {
  std::vector<VmRecord> vms;
  Adjustments adjustments;
  std::string lease_key;  // see LeaseSigner
  std::vector<UnseenDeath> unseen_deaths;
  std::vector<VmRecord> released;
  // The cookies of those in discovery's folder whose VMs were removed, crashed or not, until it finds them
  // again.
  std::set<uint64_t> crashed_namespaces{};
  // The enrolments of each container that was removed by command. Its files no longer register it.
  std::vector<control::Enrolment> removed_containers{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Records, vms, adjustments, lease_key, unseen_deaths, released,
                                                crashed_namespaces, removed_containers)

// Has the folder's copy written, and returns the text for the supervisor.
std::string save_records(const Records& records, const std::filesystem::path& state_folder,
                         base::BackgroundWriter& disk);

// A job that ends once `text`, which was saved last, would outlive the supervisor, or else throws. A stalled
// disk gets a quarter of a second before the spare copy is written. Run such jobs in order.
std::function<void()> make_lasting(std::string text, const std::filesystem::path& state_folder,
                                   const base::BackgroundWriter& disk);

// Ignores a copy that is damaged, or is from another version or from before the machine started.
Records load_records(const std::string& supervisors_copy, const std::filesystem::path& state_folder);

}  // namespace nearwire::agent
