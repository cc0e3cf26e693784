#pragma once

#include <functional>
#include <map>
#include <memory>

#include "agent/broker/parties.hpp"
#include "agent/fleet/monitor.hpp"

namespace nearwire::agent {

// Throws unless a VM or a tenant, as `what` says, may have that name.
void check_name(const char* what, const std::string& name);

// Which VMs are on this host. Each change is made on the broker's one thread, which puts it in one order with
// pairing and sealing. Each can be repeated, and throws if it cannot be made.
class Registry {
 public:
  static constexpr size_t kMostVms = 1024;

  // A container's runtime enrols it.
  enum class Entrance { kAdded, kEnrolled, kArrived, kDiscovered };
  using Exit = fleet::Exit;
  using Members = std::map<std::string, Vm*>;

  // See local/crashed_channels.hpp.
  using NoticeMaker = std::function<std::function<void()>(std::map<ino_t, pid_t>)>;

  // The parts that it acts on.
  struct Surroundings {
    Rota& rota;
    const to_local::Line& local;
    const Quotas& quotas;
    RecordTable& records;
    AddressBook& addresses;
    Parties& parties;
    fleet::CrashMonitor& crashes;
    std::function<void()> changed;  // is called after each change, and often in the course of a long one
    NoticeMaker earlier_crash_notice;
  };

  explicit Registry(Surroundings surroundings) : with_(std::move(surroundings)) {}

  // admission.cpp
  void restore(const Records& stored);
  // For a VM that starts, arrives or has new addresses. Only an arrival ends a departure. Returns its
  // incarnation.
  uint64_t admit(control::VmSpec spec, Entrance entrance) {
    return admit(std::move(spec), entrance == Entrance::kDiscovered, entrance == Entrance::kArrived,
                 entrance == Entrance::kAdded);
  }
  // The same for a VM with a kernel of its own, whose processes have no open channel. The caller stores it,
  // and gives it its door. Only one that an earlier worker had can be admitted as departed.
  const Vm& admit_with_own_kernel(control::VmSpec spec, ChannelSupplier& supplier, fleet::Forward forward,
                                  bool has_departed);
  // Throws if that would refuse it.
  void check_with_own_kernel(const control::VmSpec& spec) const;
  uint64_t roll_back_departure(const std::string& name);
  // For changes to many VMs, one to each. The fleet hears of new addresses only at the end.
  void in_one_step(const std::function<void()>& changes);
  // Whether a running VM of the tenant, on any host, has one of the addresses.
  [[nodiscard]] bool has_owner(const control::VmSpec& spec) const;
  [[nodiscard]] bool has_departed_owner(const control::VmSpec& spec) const {
    return with_.crashes.has_departed_owner(monitored(spec, 0));
  }
  // The keys of the tenants under which the fleet knows a VM that arrives.
  [[nodiscard]] std::set<uint64_t> tenants_of_run(const control::VmSpec& spec) const {
    return with_.crashes.tenants_of_run(monitored(spec, name_run(spec, true)));
  }

  // registry.cpp
  // `done` is called once nothing is left to seal.
  void depart(const std::string& name, const std::string& destination, Vm::Departed done);
  // See CrashMonitor.
  void await_restore(const std::string& name, fleet::Time limit);
  void remove(const std::string& name, Exit exit = Exit::kStopped);
  // Removes a VM that runs on. The agent remembers it while its namespace lasts.
  void release(const std::string& name);
  // Removes the VM, unless it has been admitted again since.
  void note_gone(const std::string& name, uint64_t admission, bool unseen);
  void note_enrolments(const std::string& name, std::vector<control::Enrolment> enrolments);
  // Opens the doors that could not be had, and forgets the removed VMs that can no longer matter.
  void tidy();
  // Calls `done` when no seal is under way, or after Sealing::kLongest.
  void await_all_seals(std::function<void()> done);
  // Before the agent ends. Sends every connection back to TCP, unless a successor is to adopt the channels.
  // Calls `done` when no seal is under way.
  void close_all(bool leaves_channels, std::function<void()> done);

  void hear(const to_broker::OrphansSealed& message);
  void hear(to_broker::OlderNamespaces message);

  // Those that are registered, by name.
  [[nodiscard]] const Members& members() const { return members_; }
  [[nodiscard]] Vm& vm(const std::string& name) const;
  [[nodiscard]] Vm* find(VmId id) const;
  // The VM that is registered there, or that a leave has released. Null if there is none.
  [[nodiscard]] const Vm* in_namespace(uint64_t netns_cookie) const;
  [[nodiscard]] const Vm* named(const std::string& name) const;  // likewise
  [[nodiscard]] std::vector<VmRecord> records() const;
  [[nodiscard]] std::vector<VmRecord> released() const;

 private:
  // admission.cpp
  uint64_t admit(control::VmSpec spec, bool discovered, bool arrives, bool is_ordered = false);
  Vm& admit_new(const control::VmSpec& spec, Netns netns, bool discovered, bool arrives);
  void check(const control::VmSpec& spec, uint64_t netns_cookie, bool discovered) const;
  void check_replacement(const control::VmSpec& spec, const Netns& netns, bool arrives) const;
  void check_room(const std::string& name, const Netns& netns) const;
  void restore(const VmRecord& record, life::State state);
  Vm& enter(const VmRecord& record, life::State state, std::optional<Netns> netns);
  [[nodiscard]] uint64_t name_run(const control::VmSpec& spec, bool arrives) const;
  // None if a program in the VM has taken the address. Throws if another agent has.
  static base::Descriptor try_door(const Netns& netns, const std::string& name);
  void give_door(Vm& vm, base::Descriptor listener) const;
  void settle_addresses(Vm& vm);
  void settle_own_addresses(Vm& vm);
  void announce(Vm& vm);
  static fleet::MonitoredVm monitored(const control::VmSpec& spec, uint64_t run);
  static fleet::MonitoredVm monitored(const Vm& vm);

  // registry.cpp
  // The VM is destroyed if that leaves it gone.
  void apply(Vm& vm, life::Event event);
  void carry_out(Vm& vm, life::Effect effect);
  void store(Vm& vm);
  Ticket begin_search(Vm& vm);
  void await_seals(VmId id);
  void limit_departure(const Vm& vm);
  void roll_back(Vm& vm, std::string_view cause);
  bool await_dumped_containers(const Vm& vm);
  void take_out(Vm& vm, Exit exit, life::Event event);
  void remember(const VmRecord& former);
  void forget_former(const std::string& name);
  void confirm_unseen_death(const std::string& name);
  void forget_if(const std::function<bool(const Vm&)>& chosen);

  Surroundings with_;
  std::map<VmId, std::unique_ptr<Vm>> vms_;              // in every state
  Members members_;                                      // an index
  std::map<Ticket, std::shared_ptr<Barrier>> searches_;  // for orphans. Each holds up its VM's departure
  std::map<std::string, VmRecord> former_;               // see Records
  uint64_t numbers_ = 0;                                 // of VMs, searches and admissions
  uint64_t last_restored_ = 0;                           // a later admission is this worker's own
  bool is_closed_ = false;
  bool is_in_step_ = false;
  std::set<ino_t> older_namespaces_;  // those that had processes when this worker started
};

}  // namespace nearwire::agent
