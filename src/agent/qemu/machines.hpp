#pragma once

#include "agent/broker/registry.hpp"
#include "agent/qemu/operation.hpp"
#include "agent/qemu/stays.hpp"

namespace nearwire::agent::qemu {

// The host's VMs that run under QEMU with kernels of their own. QEMU refuses to migrate or save one from its
// arrival until its departure. See journal/real-vms.md.
//
// A command throws if it cannot begin. Otherwise `done` is called later. Each can be repeated.
class Machines {
 public:
  using Done = Operation::Done;

  struct Surroundings {
    Rota& rota;
    Registry& registry;
    fleet::CrashMonitor& fleet;
    RunningTotals& totals;
    to_broker::Line broker;
    RecordTable& records;
    std::function<void()> changed;  // is called after each change to those
  };

  explicit Machines(Surroundings surroundings);

  // Those of an earlier agent, of which the fleet must hear first.
  static std::vector<MachineRecord> stored_in(const Records& stored);
  // Takes back those of an earlier agent.
  void restore(const Records& stored);

  // For a VM that runs or is paused, or that has new addresses.
  void add(const MachineRecord& record, Done done);
  // For a QEMU that awaits a migration. `regions` are those with which the VM has departed. QEMU is told to
  // receive it, unless `source` is empty.
  void expect(const MachineRecord& record, const std::set<uint32_t>& regions, const Transport& source,
              Done done);
  void depart(const std::string& name, const std::string& destination, Done done);
  // Has QEMU begin to migrate or save a VM that has departed.
  void send(const std::string& name, const Transport& target, Done done);
  // Calls off a departure, and any migration that is under way.
  void arrive(const std::string& name, Done done);
  // QEMU is told to end only if the VM has left it, or has yet to arrive.
  void remove(const std::string& name, bool has_crashed, bool ends_qemu, Done done);
  // Begins to remove those that are not migrating, or all if the agent is about to go.
  void leave(bool is_for_good);

  [[nodiscard]] const std::map<std::string, std::shared_ptr<Machine>>& all() const { return machines_; }
  [[nodiscard]] const std::shared_ptr<Machine>& named(const std::string& name) const;
  Stays& stays() { return stays_; }

 private:
  using Step = std::function<void(Operation&)>;

  // With no `done`, a failure is logged.
  void queue(const std::shared_ptr<Machine>& machine, const Step& first, Done done = {});
  void enter(const MachineRecord& record, bool is_incoming, const Step& next, Done done);
  void attach(Operation& operation, const std::function<void(Hardware&)>& check, const Step& next);
  void take_in(Operation& operation);
  void admit(const std::shared_ptr<Machine>& machine, bool has_departed);
  void call_agent(Operation& operation);
  void let_go(Operation& operation, const std::string& destination, bool may_move, const Step& next);
  void store(const std::string& name, std::string text);
  void set_stage(Machine& machine, Stage stage);
  void forget(Machine& machine, Registry::Exit exit);
  void leave_registry(Machine& machine, Registry::Exit exit);

  // watching.cpp: what happens without a command.
  void await_events(const std::shared_ptr<Machine>& machine);
  void hear(const std::shared_ptr<Machine>& machine, const nlohmann::json& event);
  void look_after(const std::shared_ptr<Machine>& machine, Clock::duration delay);
  void look(Operation& operation);
  void note_boot(const std::shared_ptr<Machine>& machine, uint64_t boot);
  void note_reset(const std::shared_ptr<Machine>& machine);
  void call_again(const std::shared_ptr<Machine>& machine, RemoteLocal::End how);

  Surroundings with_;
  Stays stays_;
  std::map<std::string, std::shared_ptr<Machine>> machines_;  // by name
};

}  // namespace nearwire::agent::qemu
