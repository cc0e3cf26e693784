// The programs in a lab's VMs. Different threads may work on different VMs.
#pragma once

#include <atomic>
#include <vector>

#include "chaos/run.hpp"
#include "lab/lab.hpp"

namespace nearwire::chaos {

class Workload {
 public:
  Workload(const lab::Lab& lab, const Settings& settings, TimelineWriter& timeline);

  [[nodiscard]] lab::Host home_of(lab::Vm vm) const { return {vm.number / lab_.plan().vms}; }
  static uint32_t port_of(int program) { return kFirstPort + program; }

  void start(lab::Vm vm);
  void start_stream(lab::Vm vm, int program);
  // Returns when it has ended.
  void kill_stream(lab::Vm vm, int program);
  // The names of the VM's programs that are not running.
  [[nodiscard]] std::vector<std::string> missing(lab::Vm vm) const;

  // The connections that the VM's stream programs have open.
  [[nodiscard]] std::vector<End> open_ends(lab::Vm vm) const;

  // Stream programs finish their calls. Returns when every connection has ended, or after `patience`.
  void wind_up_streams(Time patience);
  // 0 if it is not running.
  [[nodiscard]] pid_t stream_process(lab::Vm vm, int program) const {
    return find(vm, record_of(vm, program));
  }
  [[nodiscard]] std::vector<pid_t> stream_processes() const;
  // Larkspur makes no more requests. Those that are still unanswered after `patience` go in the timeline.
  void wind_up_larkspur(Time patience);
  // Has each Larkspur that runs log its counts so far.
  void have_larkspur_report() const;
  // Ends Larkspur, and enters its counts in the timeline.
  void finish_larkspur();

 private:
  static constexpr uint32_t kFirstPort = 7100;

  void launch(lab::Vm vm, bool plain, const std::vector<std::string>& command, const std::string& log) const;
  [[nodiscard]] pid_t find(lab::Vm vm, const std::string& word) const;
  [[nodiscard]] std::filesystem::path record_of(lab::Vm vm, int program) const;
  [[nodiscard]] std::filesystem::path topology() const { return settings_.folder / "larkspur.topology"; }
  [[nodiscard]] std::filesystem::path larkspur_log(lab::Vm vm) const;
  [[nodiscard]] size_t slot(lab::Vm vm, int program) const;

  const lab::Lab& lab_;
  const Settings& settings_;
  TimelineWriter& timeline_;
  std::vector<std::atomic<int>> lives_;  // of each stream program
};

}  // namespace nearwire::chaos
