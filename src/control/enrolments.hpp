// The containers that the CNI plugin and the runtime wrapper have registered. Each has a file in the agent's
// state folder, so that an agent which starts after a container still learns of it.
//
// Several may share a network namespace, as a pod's containers do. The first gives the VM its name and
// tenant, and the others join it. After an infra container, the next may still choose the tenant. Each CNI
// attachment brings its addresses.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <set>

#include "base/descriptor.hpp"
#include "control/protocol.hpp"

namespace nearwire::control {

inline constexpr char kEnrolmentsFolderName[] = "containers";

struct Enrolment {
  std::string holder;   // what its runtime calls the container or the attachment
  std::string network;  // the CNI network that it is attached to, or empty
  VmSpec vm;            // the same in all of one namespace, but for the path
  uint64_t netns_cookie = 0;
  bool joined = false;                 // the agent has another one's path to the namespace
  std::vector<std::string> addresses;  // those of the VM's that came with it
  int reloader = 0;                    // a process that has taken its link, and is about to give it back
  bool is_heir = false;       // of the container that owned the network, whose engine may yet remove the link
  std::string own_name;       // what it asked its VM to be called. An operator's switch matches that too
  bool chose_tenant = false;  // so no network changes it
  bool is_infra = false;      // it only holds a pod's namespaces, for containers that are enrolled too
  bool brings_order = false;  // an operator had given it that tenant before its checkpoint
  int64_t order_stamp = 0;    // see agent::Declaration::serial
  int pid = 0;                // of the container's first process

  [[nodiscard]] bool runs_programs() const { return network.empty() && !is_infra; }
  bool operator==(const Enrolment&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Enrolment, holder, network, vm, netns_cookie, joined,
                                                addresses, reloader, is_heir, own_name, chose_tenant,
                                                is_infra, brings_order, order_stamp, pid)

std::vector<Enrolment> read_enrolments(const std::filesystem::path& state_folder);
// The last enrolment of each lasting namespace whose containers have all gone while no agent could be told.
std::vector<Enrolment> read_tombstones(const std::filesystem::path& state_folder);

// What a container has chosen for itself, in place of what its networks' plugin has.
struct Choices {
  bool name = false;
  bool tenant = false;
  uint64_t incarnation = 0;   // that it had before a checkpoint
  bool only_joins = false;    // it is not under Nearwire, and so makes no VM
  std::string alias{};        // a name that it may have asked for
  bool is_infra = false;      // see Enrolment
  bool brings_order = false;  // likewise, as are the rest
  int64_t order_stamp = 0;
  int pid = 0;
};

// Whether the VM's path still names the network namespace that was enrolled.
bool is_alive(const Enrolment& enrolment);

std::vector<std::string> without(std::vector<std::string> all, const std::vector<std::string>& some);

// `wanted`, with a number after it if that is taken.
std::string free_name(const std::string& wanted, const std::function<bool(const std::string&)>& is_taken);

// Changes the enrolments, and tells the agent. The object holds a lock, so one process at a time has it. Each
// call changes the files first, and throws afterwards if the agent is not running or refuses.
class Enrolments {
 public:
  explicit Enrolments(std::filesystem::path state_folder);

  [[nodiscard]] const std::vector<Enrolment>& all() const { return all_; }
  [[nodiscard]] std::optional<Enrolment> find(const std::string& holder) const;
  // Also asks the agent, which keeps its VMs even if the state folder is emptied or put back from a backup.
  std::optional<Enrolment> find_or_recall(const std::string& holder);

  // A name that is taken gets a number after it. Throws if an attachment's tenant is not that of its VM.
  void enrol(const std::string& holder, const std::string& network, const VmSpec& vm,
             const Choices& chosen = {});
  // The VM is removed with its last enrolment or address. The connections that other VMs still have to an
  // address are reset if it has gone from the namespace, or is the withdrawn CNI attachment's.
  // False if neither the files nor the agent know the holder.
  bool withdraw(const std::string& holder);
  // Removes the holder's VM, whose connections are to go on elsewhere or later. False if the VM
  // stays, for other containers.
  bool suspend(const std::string& holder);
  // Instead of `withdraw`, for a link that `reloader` will make again. The next `enrol` takes the mark off.
  void mark_for_reload(const std::string& holder, int reloader);

 private:
  // Takes in the agent's enrolments of the namespace, or if that is 0 of the holder's. True if any was new.
  bool recall(const std::string& holder, uint64_t netns_cookie);
  void withdraw(const Enrolment& leaving);
  void note_with_agent(const Enrolment& enrolment, const std::string& command = "note_enrolments") const;
  void clear_leftovers(const VmSpec& vm);
  // Empty if it does not answer. It leaves out a VM that was discovered in `own_netns`, which will make way.
  [[nodiscard]] std::set<std::string> names_at_agent(const std::filesystem::path& own_netns) const;
  [[nodiscard]] std::string name_for(const std::string& wanted, std::set<std::string> taken) const;
  void set_addresses(uint64_t cookie, const std::vector<std::string>& addresses);
  void store(const Enrolment& enrolment) const;
  // Gives the agent a command about the enrolment's VM, and about no other of that name.
  nlohmann::json tell(const std::string& command, const Enrolment& enrolment,
                      const nlohmann::json& more = nlohmann::json::object()) const;
  // Removes the VM of a namespace that may live on, and resets nothing.
  void vacate(const Enrolment& enrolment) const;
  // False if the namespace's VM has it already, or there is none.
  bool set_tenant(uint64_t cookie, const std::string& tenant);
  void rename(uint64_t cookie, const VmSpec& vm);
  void end(const Enrolment& enrolment, bool loses_link = false) const;
  void erase_if(const std::function<bool(const Enrolment&)>& chosen);

  std::filesystem::path state_folder_;
  base::Descriptor lock_;
  std::vector<Enrolment> all_;
  uint64_t restored_as_ = 0;  // the incarnation of the container that is being enrolled
  bool has_recalled_namespace_ = false;
  bool has_only_agent_ = false;  // the files cannot be changed, so the agent's copy takes their place
};

}  // namespace nearwire::control
