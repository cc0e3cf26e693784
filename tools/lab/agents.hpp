// All that the lab says to its hosts' agents. In a lab without agents none of it does anything.
#pragma once

#include <chrono>

#include "control/checkpoint.hpp"
#include "lab/lab.hpp"

namespace nearwire::lab {

// Returns when the agent answers.
void start_agent(const Lab& lab, Host host);

// Removes the state of an agent that has ended, with the store that its folder links to.
void remove_agents_state(const std::filesystem::path& state_folder);

// The process that serves the host now, and that its supervisor would replace; or 0.
pid_t agent_pid(const Lab& lab, Host host);

// The events of a VM's life, told to one host. Each throws if the agent refuses or has not answered in time.
class Agent {
 public:
  Agent(const Lab& lab, Host host, std::chrono::milliseconds patience = std::chrono::seconds(10))
      : lab_(lab), host_(host), patience_(patience) {}

  // Returns the VM's new incarnation.
  [[nodiscard]] uint64_t add(Vm vm) const;
  void depart(Vm vm, Host to) const;
  [[nodiscard]] control::Checkpoint depart_for_dump(Vm vm, Host to,
                                                    const std::filesystem::path& images) const;
  void lift_fence(Vm vm) const;  // after that dump, since the VM keeps its namespace
  void arrive(Vm vm, uint64_t incarnation) const;
  // After `depart`: it now runs elsewhere.
  void remove(Vm vm) const;
  // It has shut down. Partners that its FINs did not reach get an error.
  void ended(Vm vm) const;

 private:
  template <typename Call>
  void tell(const Call& call) const;

  const Lab& lab_;
  Host host_;
  std::chrono::milliseconds patience_;
};

}  // namespace nearwire::lab
