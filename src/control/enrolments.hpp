// The containers that the CNI plugin and the runtime wrapper have registered. Each has a file in the agent's
// state folder, so that an agent which starts after a container still learns of it.
//
// Several may share a network namespace, as a pod's containers do. The first gives the VM its name, tenant
// and addresses, and the others join it.
#pragma once

#include <filesystem>
#include <optional>

#include "base/descriptor.hpp"
#include "control/protocol.hpp"

namespace nearwire::control {

struct Enrolment {
  std::string holder;   // what its runtime calls the container or the attachment
  std::string network;  // the CNI network that it is attached to, or empty
  VmSpec vm;
  uint64_t netns_cookie = 0;
  bool joined = false;  // the VM was there before it
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Enrolment, holder, network, vm, netns_cookie, joined)

std::vector<Enrolment> read_enrolments(const std::filesystem::path& state_folder);

// Whether the VM's path still names the network namespace that was enrolled.
bool is_alive(const Enrolment& enrolment);

// Changes the enrolments, and tells the agent. The object holds a lock, so one process at a time has it. Each
// call changes the files first, and throws afterwards if the agent is not running or refuses.
class Enrolments {
 public:
  explicit Enrolments(std::filesystem::path state_folder);

  [[nodiscard]] const std::vector<Enrolment>& all() const { return all_; }
  [[nodiscard]] std::optional<Enrolment> find(const std::string& holder) const;

  // A name that is taken gets a number after it.
  void enrol(const std::string& holder, const std::string& network, VmSpec vm);
  // The VM is removed with its last enrolment, or with the CNI attachment that gave it its addresses. If its
  // link or namespace is gone then, the connections that other VMs still have to it are reset.
  void withdraw(const std::string& holder);

 private:
  void clear_leftovers(const VmSpec& vm);
  [[nodiscard]] std::string free_name(const std::string& wanted) const;
  void erase_if(const std::function<bool(const Enrolment&)>& chosen);

  std::filesystem::path state_folder_;
  base::Descriptor lock_;
  std::vector<Enrolment> all_;
};

}  // namespace nearwire::control
