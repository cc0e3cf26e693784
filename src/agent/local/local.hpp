// The agent's part in one kernel. It knows no pairs, budgets or fleet: see messages/messages.hpp.
#pragma once

#include <unordered_map>
#include <unordered_set>

#include "agent/channels/lease.hpp"
#include "agent/local/door.hpp"
#include "agent/local/examiner.hpp"
#include "agent/local/intake.hpp"
#include "agent/local/map_watch.hpp"
#include "agent/local/network_watch.hpp"
#include "agent/local/prober.hpp"
#include "agent/local/survey.hpp"
#include "agent/placement/homes.hpp"

namespace nearwire::agent {

class Local : Session::Handler {
 public:
  static constexpr size_t kMostSessionsInVm = 2048;

  Local(Rota& rota, RunningTotals& totals, const LeaseSigner& signer, to_broker::Line broker);

  void hear(to_local::Message message);

  // Brings the totals up to date.
  void count();
  // Guests believe the result for a second.
  void look_for_socket_maps();
  // The guests keep their rings for that long, or for good if another agent adopts them by then.
  void announce_stop(std::chrono::seconds grace);
  Homes& homes() { return homes_; }
  // An arrival has no time for this, so a report does it. False if there is no need. Otherwise it calls
  // `done` when it has looked, or after a while if the VM is slow.
  bool look_for_idle_guests(VmId vm, std::function<void()> done);
  // For reports.
  [[nodiscard]] const Site& site(VmId vm) const { return *sites_.at(vm); }

 private:
  using Surveys = std::map<Site*, std::shared_ptr<Survey>>;

  // local.cpp: VMs and their doors.
  void act(to_local::AddVm& message);
  void act(to_local::DropVm& message);
  void act(to_local::TakeDoor& message, Site& site);
  static void act(to_local::OpenDoor& message, Site& site);
  static void act(to_local::ShutDoor& message, Site& site);
  static void act(to_local::ExpectUnmetGuests& message, Site& site);
  void act(to_local::AskFirewalls& message);
  void act(to_local::WatchNetworks& message) { networks_.set_watching(message.is_wanted); }

  // sessions.cpp: processes, and their sockets.
  void act(to_local::Dismiss& message, Site& site);
  void act(to_local::Examine& message, Site& site);
  void act(to_local::Arrival& message);
  void act(to_local::KeepPorts& message);
  void act(to_local::KeepOnTcp& message, Session& session);
  void act(to_local::Tell& message, Session& session);
  static void act(to_local::Notify& message, Session& session);
  void act(to_local::HangUp& message, Session& session);
  static void act(to_local::Recall& message, Session& session);
  static void act(to_local::Wake& message, Session& session);
  void act(to_local::Probe& message, Session& session);
  static void act(to_local::Widen& message, Session& session);
  void act(to_local::BeginSeal& message, Session& session);
  void act(to_local::EndSeal& message);
  void said(Session& session, const Request& request) override;
  void ended(Session& session) override;
  static bool has_room_for_session(const Site& site);
  Session& begin_session(Site& site, Session::Greeting greeting);
  void greet(Site& site, Session::Greeting greeting);
  [[nodiscard]] bool is_ignored(Session& asker, const wire::Meet& wish) const;
  void name_group(Session& session);
  void ask_to_meet(Session& session, const wire::Meet& wish);
  void close(Session& session);

  // recovery.cpp: what earlier agents have left.
  void act(to_local::SealOrphans& message, Site& site);
  void act(to_local::Recover& message);
  // Returns the inodes of the channels that it has told the broker of.
  std::unordered_set<ino_t> find_channels(const Surveys& surveys);
  // Null if the VM has no room for one.
  Session* absent_session_for(Site& site, FoundGuest& guest);
  void count(const Survey& found, const std::string& vm);

  Rota& rota_;
  RunningTotals& totals_;
  LeaseSigner signer_;
  to_broker::Line broker_;
  Hearing hearing_{rota_.loop()};
  Prober prober_{rota_.loop(), broker_};
  MapWatch maps_{rota_.loop()};
  Homes homes_{rota_.loop()};
  Intake intake_{rota_.loop(), [this] { broker_(to_broker::CrowdBegan{}); }};
  Examiner examiner_{rota_.loop(), broker_};
  std::map<VmId, std::unique_ptr<Site>> sites_;
  NetworkWatch networks_{rota_.loop(), sites_, broker_};
  std::unordered_map<SessionId, Session*> sessions_;
  std::map<std::pair<const Site*, pid_t>, Session*> absent_;           // some of those
  std::set<const Session*> told_of_far_;                               // likewise
  std::unordered_multimap<uint64_t, std::shared_ptr<Pager>> sealing_;  // by channel, until EndSeal
  std::set<uint16_t> tcp_ports_;                                       // the operator's
  bool keeps_first_exchange_ = false;
  uint64_t numbers_ = 0;  // of sessions
};

}  // namespace nearwire::agent
