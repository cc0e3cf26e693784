#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>

#include "agent/daemon/records.hpp"
#include "agent/fleet/monitor.hpp"
#include "agent/pairing/guests.hpp"

namespace nearwire::agent {

// Which VMs are on this host. Each change is made on the agent's one thread, which puts it in one order with
// pairing and sealing. Each can be repeated, and throws if it cannot be made.
class Registry {
 public:
  static constexpr size_t kMostVms = 1024;

  enum class Entrance { kAdded, kArrived, kDiscovered };
  using Exit = fleet::Exit;

  struct Member {
    std::unique_ptr<Vm> vm;
    std::shared_ptr<Door> door;  // null while departed, or while a program has taken its address
    bool swept = false;          // it is known to have no channel that an earlier agent left unsealed
    bool is_sealing = false;     // it has begun to depart, and its errands have not finished
    uint64_t run = 0;            // see VmRecord
    uint64_t admission =
        0;  // differs each time that the fleet is told that the VM is here. 0: it is about to be
    std::shared_ptr<Door> parting_door{};  // for hand-backs, while it runs here as a departed VM
    bool has_stored_departure = false;  // only the records say that it was sealed, and they may be a backup
    bool announced = false;             // this worker has told the fleet that the VM is here
    std::vector<control::Enrolment> enrolments{};
    // Once it has been removed: the processes that may still need its parting door, and the end of the last.
    std::vector<std::shared_ptr<const Process>> stragglers{};
    std::unique_ptr<asio::posix::stream_descriptor> stragglers_end{};
    std::vector<pid_t> later_stragglers{};  // more of them, each of which is opened only in its turn
  };

  // `changed` is called when `records` would answer differently.
  Registry(asio::io_context& loop, const Quotas& quotas, Guests& guests, fleet::CrashMonitor& crashes,
           std::function<void()> changed, Rota::Delayed delayed)
      : rota_(loop, std::move(delayed)),
        quotas_(quotas),
        guests_(guests),
        crashes_(crashes),
        changed_(std::move(changed)) {}

  void restore(const Records& stored);
  [[nodiscard]] std::vector<VmRecord> records() const;
  // Each lasts until it is reported or its namespace is gone or registered again.
  [[nodiscard]] const std::vector<UnseenDeath>& unseen_deaths() const { return unseen_deaths_; }
  [[nodiscard]] std::vector<VmRecord> released() const;

  // For a VM that starts, arrives or has new addresses. Only an arrival ends a departure. Returns its
  // incarnation.
  uint64_t admit(control::VmSpec spec, Entrance entrance) {
    return admit(std::move(spec), entrance == Entrance::kDiscovered, entrance == Entrance::kArrived);
  }
  uint64_t roll_back_departure(const std::string& name);
  // `done` is called once nothing is left to seal, with an empty text or with what has gone wrong.
  using Departed = std::function<void(const std::string& error)>;
  void depart(const std::string& name, const std::string& destination, const Departed& done);
  // After a plain removal, the agent takes the VM's hand-backs for as long as its guests run.
  void remove(const std::string& name, Exit exit = Exit::kStopped);
  // Removes a VM that runs on. The agent still takes its hand-backs, while its namespace lasts.
  void release(const std::string& name);
  // Removes the VM, unless it has been admitted again since.
  void note_gone(const std::string& name, uint64_t admission, bool unseen);
  void note_enrolments(const std::string& name, std::vector<control::Enrolment> enrolments);
  // For changes to many VMs, one to each. The work that grows with the number of VMs is done once, at the
  // end.
  void in_one_step(const std::function<void()>& changes);
  void open_missing_doors();
  // Before the agent ends. Sends every connection back to TCP, unless a successor is to adopt the channels.
  // Calls `done` when no seal is under way.
  void close_all(bool leaves_channels, std::function<void()> done);

  [[nodiscard]] const std::map<std::string, Member>& members() const { return members_; }
  [[nodiscard]] Vm& vm(const std::string& name) const;
  // Whether a running VM of the tenant, on any host, has one of the addresses.
  [[nodiscard]] bool has_owner(const control::VmSpec& spec) const;
  [[nodiscard]] bool has_departed(const std::string& name) const {
    return vm(name).departed && !members_.at(name).is_sealing;
  }

 private:
  uint64_t admit(control::VmSpec spec, bool discovered, bool arrives);
  void check(const control::VmSpec& spec, const Netns& netns, bool discovered);
  void make_way(const control::VmSpec& spec, const Netns& netns, bool arrives);
  void restore(const VmRecord& record, Netns netns);
  [[nodiscard]] uint64_t name_run(const control::VmSpec& spec, bool arrives) const;
  // Null if a program in the VM has taken the address. Throws if another agent has.
  std::shared_ptr<Door> try_door(Vm& vm);
  Member take_out(const std::string& name, Exit exit);
  void restore_released(const VmRecord& record, Netns netns);
  void await_stragglers(Member& member);
  void forget_released(const std::function<bool(const Vm&)>& chosen);
  void note_unseen_death(const Member& member);
  void confirm_unseen_death(const std::string& name);
  void forget_unseen_deaths(const std::function<bool(const VmRecord&)>& chosen);
  void open_parting_door(Member& member);
  void note_change();
  void note_progress();
  void announce(Member& member);
  void settle_addresses();
  void publish_addresses();
  void recover(const std::vector<Member*>& members, ProcessListing listing);
  void open_after_sweep(Member& member);
  // Seals whatever the VM's processes have mapped. The VM must have no sessions.
  void start_sweep(Member& member, std::function<void(Member&)> then = {});
  void finish_departure(const std::string& name, Clock::time_point began, const Departed& done);
  void close(Member& member);

  Rota rota_;
  Quotas quotas_;
  Guests& guests_;
  fleet::CrashMonitor& crashes_;
  std::function<void()> changed_;
  std::map<std::string, Member> members_;
  std::list<Member> released_;
  std::vector<UnseenDeath> unseen_deaths_;
  uint64_t admissions_ = 0;
  bool is_closed_ = false;
  bool is_in_step_ = false;
  bool step_has_changes_ = false;
  Clock::time_point next_progress_;
  std::set<ino_t> older_namespaces_;  // those that had processes when this worker started
};

}  // namespace nearwire::agent
