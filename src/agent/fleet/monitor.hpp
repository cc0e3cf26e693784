// Crash detection as the agent sees it. A CrashMonitor notices when this host's VMs crash, exchanges that
// news with the other hosts, notices hosts that fall silent, and resets the local sockets whose peers are
// gone.
//
// One thread probes and reads datagrams, and the VMs' sockets are swept on others: see check/sweeper.hpp.
// Calls return at once and take effect in order: none waits for a VM, a disk or the log.
#pragma once

#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "agent/fleet/anchors.hpp"
#include "agent/fleet/check/overhearer.hpp"
#include "agent/fleet/check/sweeper.hpp"
#include "agent/fleet/identity.hpp"
#include "agent/fleet/node.hpp"
#include "agent/fleet/silencings.hpp"
#include "agent/fleet/store.hpp"
#include "agent/fleet/strangers.hpp"
#include "agent/fleet/tenant_names.hpp"
#include "agent/fleet/transport.hpp"
#include "base/jobs.hpp"

namespace nearwire::fleet {

struct MonitoredVm {
  std::string name;
  std::string tenant;
  uint64_t incarnation = 0;
  std::vector<sockets::Address> addresses;
  int netns = -1;          // a descriptor, which the CrashMonitor duplicates
  pid_t pid = 0;           // the VM has crashed when this process ends. 0: only `remove` can say so
  uint64_t admission = 0;  // tells this registration from an earlier one of the same run
  Forward forward{};       // in place of `netns`, for a VM with a kernel of its own
  std::function<void()> warn_partners = [] {};  // is called when its process ends, before any reset
};

enum class Exit {
  kStopped,  // or moved away. Its partners keep their connections
  kEnded,    // its process, link or namespace is gone, perhaps by a clean exit. If it had departed, it is
             // missing
  kDisconnected,  // as kEnded, but its programs may live on, and its link is about to go
  kCrashed,       // its host has said so
};

// The same call succeeds once the other hosts have answered, or after kShortCut.
struct StillAsking : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Whoever holds the mutex works on the node and then commits: the agent's main loop, the probing thread, the
// overhearing thread, or a step of a VM's check. Nothing that is done under it can block.
class CrashMonitor {
 public:
  // Called on the CrashMonitor's thread once a VM's process has ended and the fleet has its verdict: it has
  // crashed, or has departed and been announced elsewhere or given up. `unseen` is for a crash that was found
  // late, so that the sockets of the namespace's younger processes have been spared.
  using Gone = std::function<void(const std::string& name, uint64_t admission, bool unseen)>;

  // The incarnations of the VMs that the last agent had, each with its `pid`, or 0 if it has departed.
  using Registered = std::multimap<uint64_t, pid_t>;

  // The folder must be in memory. Throws if a setting is wrong or the port is taken.
  CrashMonitor(const FleetSettings& settings, const std::filesystem::path& state_folder,
               const Registered& registered, Gone gone);
  ~CrashMonitor();

  // The VM has started or arrived here, or its departure was rolled back.
  void add(const MonitoredVm& vm) { add(vm, Arrival::kNew, false); }
  // The VM was here before the agent restarted. Unlike `add`, this yields to news that it has moved since.
  // `restore_due` is the end of the last `await_restore`, and counts if the VM's records have been lost.
  void restore(const MonitoredVm& vm, bool departed, Time restore_due = {}) {
    add(vm, Arrival::kRestored, departed, restore_due);
  }
  // Call it once all are restored. It looks at the connections that may have missed a ruling meanwhile.
  void resume();
  // Meanwhile it sends nothing in the name of any socket.
  void hold_checks(bool holds);
  // This host still answers for the VM until another announces its arrival, and resets its sockets until
  // `remove`.
  void depart(const std::string& name);
  // The VM is leaving, and has other addresses or another process. Once it has been announced elsewhere, the
  // fleet hears nothing of that. With `keeps_addresses` it only gains some.
  void amend(const MonitoredVm& vm, bool keeps_addresses);
  // The departed VM has lost its link at that address, which is missing until another host announces it.
  void note_disconnection(const std::string& name, const Address& address);
  // The departed VM is about to be dumped. Its partners wait for `limit`, whatever becomes of its process and
  // this host. With 0, the end of its process counts again.
  void await_restore(const std::string& name, Time limit);
  // The records of such VMs, on any host.
  [[nodiscard]] std::vector<AddressRecord> awaited() const;
  // The VM's name goes to a new run, and `remove` follows. The end of its process still counts as its crash.
  void note_replacement(const std::string& name);
  // A VM whose process has ended here has crashed, whatever `exit` says. False if it was not being watched.
  bool remove(const std::string& name, Exit exit);
  // Of a crash, whether or not the VM is still known.
  static void note_report(const std::string& name);
  // The VM was removed while it ran on, and has crashed since. That counts while no other host has announced
  // it. `netns` may be -1.
  void condemn(const MonitoredVm& vm, bool had_departed);
  [[nodiscard]] bool could_condemn(const MonitoredVm& vm) const;
  // For a crash of a VM that nobody knows by name. The fleet may have runs on this host that an earlier agent
  // registered with no process. Each is presumed dead unless it answers.
  void doubt_unregistered();
  // For a crashed VM that is no longer watched. Resets the connections of its programs that had started by
  // `dead_by`, unless a next run has been announced.
  void silence(const MonitoredVm& vm, std::chrono::milliseconds dead_by);
  // The VM was here before the agent restarted, and its namespace is not. If its process lives, that is
  // awaited. So is its restore, if it has been dumped meanwhile.
  void lose(const MonitoredVm& vm, Exit exit, Time time_to_restore = {});
  // Whether the fleet has each of the VM's addresses as this incarnation's, and has not seen it end.
  [[nodiscard]] bool is_on_record(const MonitoredVm& vm) const;

  // Whether a running VM, on any host, has one of these addresses.
  [[nodiscard]] bool has_owner(const MonitoredVm& vm) const;
  [[nodiscard]] bool has_departed_owner(const MonitoredVm& vm) const;
  // The keys of the tenants under which that run is on record. It may throw StillAsking.
  [[nodiscard]] std::set<uint64_t> tenants_of_run(const MonitoredVm& vm);

  // The callbacks of a Sweeper, which may be inside the VM.
  Ruling rule(const std::string& name, const AddressKey& peer, Time heard);
  void relay(const std::string& name, std::vector<SocketQuery> queries);

  // More hosts to ask for the fleet, like `peers`. Each call replaces the last one's.
  void introduce(const std::vector<sockets::Endpoint>& hosts);
  // See Node for these two. The second may throw StillAsking.
  void announce_pause(Time length);
  void retire(const Address& host);
  // Waits a moment for dead VMs' sockets to be reset, before an orderly stop.
  void flush();

  // Counters and the fleet's size, for `nearwire status`. All values are numbers.
  [[nodiscard]] nlohmann::json status() const;
  // Their addresses.
  [[nodiscard]] std::vector<std::string> other_hosts() const;

 private:
  struct WatchedVm : LocalVm {
    uint64_t admission;
    Time seen_alive;  // before this worker began to watch its process
    bool is_host;
    NetnsName netns;
    std::function<void()> warn_partners;
    bool is_being_dumped = false;
    bool is_replaced = false;
    // Set when it is found with no link. Ticks count it down, so a standstill does not.
    int unplugged_ticks = 0;
    Time reconnected_by = kNever;  // if the last worker left it so, or nobody has looked for long
  };

  void add(const MonitoredVm& vm, Arrival arrival, bool departed, Time restore_due = {});
  void run();
  std::vector<AddressRecord> hosted(const Resident& vm);
  void withdraw_doubts(Time now);
  void note_heard_alone(const AddressKey& peer, Time heard);
  void note_unplugged(const std::string& name);
  void save_unplugged();
  void ask_all_about(const std::vector<Address>& addresses);
  void commit();
  void receive();
  void await_datagrams();
  void await_tick(Time due);
  void tick();
  void watch_anchors();
  void note_crash(Silencing work);
  void silence_unwatched(const MonitoredVm& vm, Time seen_alive);
  void silence_unwatched(const Silencing& work, int netns);
  [[nodiscard]] bool has_next_run(const std::vector<AddressKey>& keys) const;
  void anchor_ended(const Anchor& anchor, Time seen_alive);
  void note_end(const Anchor& anchor);
  void give_up_unclaimed(Time now);
  void overheard(const std::string& name, const std::set<Address>& senders, Time time);

  const FleetIdentity identity_;
  const Gone gone_;
  const std::filesystem::path folder_;
  std::vector<Silencing::Unfinished> unfinished_;  // until `resume`
  std::optional<FleetSockets> transport_;

  mutable std::mutex mutex_;  // over the next nine, and the calls that change the sweeper
  Node node_;
  Strangers strangers_;
  Store store_;
  std::map<std::string, WatchedVm> vms_;
  // Those whose processes have ended, and whether unseen, until that is reported.
  std::map<std::string, bool> ended_;
  std::map<AddressKey, AddressRecord> doubted_;  // as they were before `doubt_unregistered`
  // Since when each record has been of a departed VM that is not registered, by its key and version.
  std::map<std::pair<AddressKey, uint64_t>, Time> unclaimed_;
  Time next_tick_ = kForever;  // as last given to the timer
  bool has_resumed_ = false;   // until then, VMs that died unseen have yet to be restored
  bool holds_checks_ = false;
  const Time inherited_watch_ = store_.last_pulse();
  const std::set<uint64_t> left_unplugged_ = store_.last_unplugged();
  std::future<std::set<Address>> own_addresses_ = base::JobQueue().start(own_addresses);
  std::set<pid_t> found_ended_;  // at this worker's start

  asio::io_context loop_;
  asio::steady_timer tick_timer_{loop_};
  bool tick_awaited_ = false;
  asio::posix::stream_descriptor readable_{loop_};
  Anchors anchors_{loop_, std::bind_front(&CrashMonitor::anchor_ended, this),
                   std::bind_front(&Store::save_pulse, &store_)};
  Sweeper sweeper_{std::bind_front(&CrashMonitor::rule, this), std::bind_front(&CrashMonitor::relay, this),
                   std::bind_front(&CrashMonitor::note_unplugged, this)};
  Overhearer overhearer_{identity_.self.endpoint.address, std::bind_front(&CrashMonitor::overheard, this)};
  std::jthread thread_;
};

}  // namespace nearwire::fleet
