// One migration. It marks the VM's record, seals, freezes and parts memory, and then commits by changing the
// record's host. From any point, `settle` makes the world agree with the record: before the commit that is a
// rollback, and after it the rest of the migration.
#pragma once

#include "lab/cgroup.hpp"
#include "lab/migration.hpp"
#include "lab/wait.hpp"

namespace nearwire::lab {

// The caller holds the VM's turn.
class Move {
 public:
  Move(const Lab& lab, Vm vm, const MigrationOptions& options)
      : lab_(lab), vm_(vm), options_(options), cgroup_(lab.cgroup(vm.name())) {}

  // Goes as far as the commit.
  void begin(Host to);
  // Lets the VM run where its record says. Waits only briefly for an agent.
  void resume();
  // Resumes it if need be, and tells the agents. False if they have not both heard after `patience`.
  bool settle(Clock::duration patience);

  [[nodiscard]] const MigrationReport& report() const { return report_; }

 private:
  void seal_and_part(Host from, Host to);
  void freeze();
  void black_out() const;
  void commit(Host from, Host to);
  [[nodiscard]] bool tell_agents(const VmRecord& record);

  const Lab& lab_;
  Vm vm_;
  MigrationOptions options_;
  Cgroup cgroup_;
  MigrationReport report_;
  Clock::time_point frozen_at_;
  Clock::time_point arrival_due_;
  bool linked_ = false;
  bool resumed_ = false;
  bool arrived_ = false;
};

}  // namespace nearwire::lab
