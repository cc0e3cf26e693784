// The commands for a VM that CRIU dumps and restores.
//
//   detach      after `depart`: has its processes let go of their channels
//   checkpoint  the same, and tells the fleet for how long it may be gone. Answers with a
//   control::Checkpoint.
//               With 0 `seconds`, the end of its process is still a crash. Unless the VM `runs_on`, no reset
//               reaches it until it has arrived
//   fence       raises or lifts a sockets::Fence in the namespace that it is restored in
//
// A runtime may be killed, or find the agent away when it has finished. So a departure `for_dump` and a fence
// are stored, and each ends by itself once no runtime is at work in its namespace and a container runs there.
#pragma once

#include <asio/posix/stream_descriptor.hpp>

#include "agent/broker/registry.hpp"
#include "agent/common/errands.hpp"
#include "agent/daemon/requests.hpp"
#include "sockets/fence.hpp"

namespace nearwire::agent {

class Checkpoints {
 public:
  // Only the machine's own agent looks after the namespaces that an engine makes.
  Checkpoints(asio::io_context& loop, Registry& registry, fleet::CrashMonitor& crashes,
              const std::filesystem::path& state_folder, const std::filesystem::path& store,
              std::function<void()> find_vms);

  // False if the command is none of its own. It must see each `depart` and `remove` first.
  bool obey(const std::string& command, const nlohmann::json& request, const Respond& respond);
  // The CNI plugin or a pod's infra container registers a namespace before anything can tell whether a
  // restore follows. If it has an awaited VM's address, that is put off until its first container starts or
  // is restored. `find_vms` is called if no runtime has said so in a minute. A pod waits for as long as the
  // VM is awaited.
  bool put_off(const control::VmSpec& vm, uint64_t netns_cookie,
               const std::vector<control::Enrolment>& enrolments);
  [[nodiscard]] bool is_put_off(uint64_t netns_cookie) const { return !put_off_in(netns_cookie).empty(); }
  [[nodiscard]] std::vector<control::Enrolment> put_off_in(uint64_t netns_cookie) const;
  // For those that an earlier worker has put off, or that came while there was none.
  void put_off_filed(const std::vector<control::Enrolment>& all);
  // Where it cannot be put off, it counts as that VM. 0 for any other request.
  [[nodiscard]] uint64_t incarnation_for(const control::VmSpec& vm, const nlohmann::json& request) const;
  // Whoever else registers a VM has restored its sockets, or has none to restore. Its resets may go out.
  void note_registration(const control::VmSpec& vm, const nlohmann::json& request);

 private:
  // Of a departed VM, for a dump.
  struct Watch {
    uint64_t netns_cookie;
    bool has_callers_time = false;
    bool is_traced = false;
    // A process with a TCP socket, which an errand finds. The VM's own may be unknown, or outlast the dump.
    std::shared_ptr<std::atomic<pid_t>> holder = std::make_shared<std::atomic<pid_t>>();
    bool is_holder_traced = false;
    std::shared_ptr<std::optional<sockets::DumpFence>> fence{};  // which an errand raises
  };

  [[nodiscard]] const Vm& departed(const std::string& name) const;
  void detach(const Vm& vm, const Respond& respond);
  void checkpoint(const Vm& vm, const nlohmann::json& request, const Respond& respond);
  [[nodiscard]] bool is_awaited(const Vm& vm) const;
  [[nodiscard]] bool has_awaited_address(const control::VmSpec& vm) const;
  void stop_putting_off(uint64_t netns_cookie);
  void note_departure(const Vm& vm, bool is_for_dump);
  void note_loose_end(const char* kind, uint64_t netns_cookie, const std::string& netns);
  void tie_up_loose_ends();
  void look_after_loose_ends();
  void lift_fences(const std::string& netns, uint64_t netns_cookie);
  Watch& begin_watch_for_dump(const Vm& vm);
  void lift_dump_fence(Watch& watch);
  void fence(const nlohmann::json& request, const Respond& respond);
  void change_fence(const std::string& netns, const char* table, std::function<void(sockets::Fence&)> change);
  void watch_for_dump(VmId id, uint64_t admission);

  void await_mounts();
  void look_for_namespaces();
  void fence_early(const std::string& netns, const std::vector<sockets::Address>& awaited);
  void lift_early_fence(const std::string& netns);

  asio::io_context& loop_;
  Registry& registry_;
  fleet::CrashMonitor& crashes_;
  std::function<void()> find_vms_;
  std::map<uint64_t, std::vector<control::Enrolment>> put_off_;  // by cookie. Empty if its time is up
  std::filesystem::path loose_ends_file_;
  std::optional<base::Table> loose_ends_;  // a namespace's path, by the kind and its cookie
  bool is_looking_after_ = false;
  std::set<uint64_t> lifting_;
  std::set<uint64_t> not_taken_back_;  // and warned of
  Errands errands_;
  Errands fencings_;  // one at a time, so that they keep their order
  asio::posix::stream_descriptor mounts_;
  std::set<std::string> namespaces_;  // that were mounted at the last look
  std::set<std::string> fenced_early_;
  std::map<std::pair<VmId, uint64_t>, Watch> watched_;  // each with its admission
};

}  // namespace nearwire::agent
