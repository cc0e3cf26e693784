// Keeps the containers' VMs true where their runtimes could not tell the agent of a change: it was not
// running, or the engine changed a network without them.
#pragma once

#include "agent/broker/registry.hpp"
#include "agent/daemon/orders.hpp"

namespace nearwire::agent {

class Containers {
 public:
  // `removed` is Records::removed_containers.
  Containers(asio::io_context& loop, Registry& registry, Orders& orders,
             std::vector<control::Enrolment>& removed)
      : registry_(registry), orders_(orders), removed_(removed), looks_(loop) {}

  // A container that started while no agent ran may have chosen the name of another VM. This gives the name
  // that its own VM has, or would get.
  [[nodiscard]] std::string name_of(const std::string& chosen, uint64_t netns_cookie,
                                    bool is_container = true) const;
  [[nodiscard]] std::vector<std::string> holders_on(const std::string& network) const;
  // Whether the VM of that name has enrolments, and none whose holder has the name.
  [[nodiscard]] bool has_outlived_holder(const std::string& name) const;
  // The agent's copy of the enrolments of the namespace's VM, or if that is 0 of the holder's.
  [[nodiscard]] std::vector<control::Enrolment> enrolled_with(const std::string& holder,
                                                              uint64_t netns_cookie) const;

  // Before a command removes the VM, which may be a container that runs on elsewhere.
  void note_removal(const std::string& name);
  [[nodiscard]] bool is_removed(uint64_t netns_cookie) const {
    return std::ranges::count(removed_, netns_cookie, &control::Enrolment::netns_cookie) > 0;
  }
  // Whether one of a removed container's enrolments is among these, which then take their place.
  bool stays_removed(uint64_t netns_cookie, const std::vector<control::Enrolment>& enrolments);
  // Lets the container's files count again. Returns the enrolments that it had at its removal, if any.
  std::vector<control::Enrolment> forget_removal(uint64_t netns_cookie);

  struct Files {
    std::vector<control::Enrolment> enrolments;
    std::vector<control::Enrolment> tombstones;
  };
  // Takes in the state folder's files, as a worker starts or a leave is undone.
  void catch_up(const Files& files);
  // Takes in all the enrolments that a namespace now has.
  void note_choice(uint64_t netns_cookie, const std::vector<control::Enrolment>& enrolments);
  // Whether a container there has named a tenant. Such a container has no VM while it has no network.
  [[nodiscard]] bool has_choice(uint64_t netns_cookie) const { return choosers_.contains(netns_cookie); }
  // The enrolments of a namespace that was removed by command, or else of one that `has_choice`.
  [[nodiscard]] std::vector<control::Enrolment> without_vm(uint64_t netns_cookie) const;
  // Moves a VM to the tenant that is declared for a container which has just joined it.
  void follow_declarations(const Vm& joined);
  // A container that is refused a new tenant does not stay in the old one.
  void admit(const control::VmSpec& container, uint64_t netns_cookie);
  // Takes the addresses of `newcomer` from any container that has lost them.
  void make_way_for(const control::VmSpec& newcomer);
  // Ends the addresses that have gone since their network's owner did. Call it a few times a second.
  void look_after_heirs();

 private:
  void remove_deleted(const Files& files);
  void catch_up_identity(const std::vector<control::Enrolment>& enrolments);
  void catch_up(const std::string& name, const std::vector<control::Enrolment>& enrolments);
  // By VM: what the containers that are registered with one of the newcomer's addresses no longer have.
  [[nodiscard]] std::map<std::string, std::vector<std::string>> stale_addresses_for(
      const control::VmSpec& newcomer) const;
  void end_addresses(const std::string& name, const std::vector<std::string>& lost);

  Registry& registry_;
  Orders& orders_;
  std::map<uint64_t, std::vector<control::Enrolment>> choosers_;  // by cookie
  std::vector<control::Enrolment>& removed_;
  Errands looks_;  // listing addresses waits for a lock of the whole machine's
  size_t looks_under_way_ = 0;
};

}  // namespace nearwire::agent
