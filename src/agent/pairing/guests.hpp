#pragma once

#include <map>
#include <memory>
#include <set>
#include <unordered_set>

#include "agent/channels/survey.hpp"
#include "agent/pairing/pairing.hpp"
#include "agent/placement/homes.hpp"
#include "agent/repair/hand_back_service.hpp"
#include "agent/vms/door.hpp"
#include "base/netns.hpp"

namespace nearwire::agent {

// The processes that run under Nearwire on this host: their sessions, offers and channels.
class Guests : Session::Handler {
 public:
  static constexpr size_t kMostSessionsInVm = 2048;
  using Sessions = std::set<std::shared_ptr<Session>>;

  Guests(asio::io_context& loop, const Quotas& quotas, RunningTotals& totals,
         const std::filesystem::path& state_folder, std::chrono::seconds probe_interval,
         const std::string& lease_key);

  // A door whose callers become sessions.
  std::shared_ptr<Door> make_door(Vm& vm);
  // Takes over each open channel that the surveys found in both of its processes. Returns their inodes.
  std::unordered_set<ino_t> adopt(const std::map<Vm*, std::shared_ptr<Survey>>& surveys);
  // After a sweep of the VM of that name: counts its guests' bytes.
  void count(const Survey& swept, const std::string& vm);
  // Seals all the VM's channels, counts its bytes, hangs up its sessions and unmaps its memory.
  void dismiss(Vm& vm);

  // Seals the channels that the policy forbids, and pairs the offers that it now allows.
  void enforce(Policy policy);
  void set_near(Pairing::Addresses addresses) { pairing_.set_near(std::move(addresses)); }
  // Brings the totals up to date.
  void count();

  [[nodiscard]] const Sessions& sessions_in(const Vm& vm) const;
  Homes& homes() { return homes_; }
  [[nodiscard]] const Policy& policy() const { return policy_; }
  [[nodiscard]] const Pairing& pairing() const { return pairing_; }
  ChannelTable& channels() { return channels_; }
  [[nodiscard]] const ChannelTable& channels() const { return channels_; }
  [[nodiscard]] sockets::HandBackService& hand_backs() { return hand_backs_; }

 private:
  [[nodiscard]] bool has_room_for_session(const Vm& vm) const;
  Session& begin_session(Vm& vm, Session::Greeting greeting);
  // Null if the VM has no room for one.
  Session* absent_session_for(Vm& vm, FoundGuest& guest);
  void greet(Vm& vm, Session::Greeting greeting);
  void announce_taking(Vm& vm, int socket, const wire::Taken& message);
  void offer(Session& session, const wire::Offer& message) override { pairing_.offer(session, message); }
  void mapped(Session& session, const wire::Mapped& message) override { channels_.mapped(session, message); }
  void grow(Session& session, const wire::Grow& message) override { channels_.grow(session, message); }
  void unread(Session& session, const wire::Unread& message) override {
    channels_.unread(session.vm(), message);
  }
  void widen(Session& session, const wire::Widen& message) override { channels_.widen(session, message); }
  void probe(Session& session, const wire::Probe& message) override { channels_.probe(session, message); }
  void end(Session& session) override;

  asio::io_context& loop_;
  RunningTotals& totals_;
  Policy policy_;
  std::map<const Vm*, Sessions> sessions_;
  std::map<std::pair<const Vm*, pid_t>, Session*> absent_;  // some of those
  base::Descriptor host_netns_ = base::current_netns();
  Conntrack host_conntrack_{host_netns_.get()};
  ChannelTable channels_;
  Pairing pairing_;
  Homes homes_{loop_};
  sockets::HandBackService hand_backs_;
};

}  // namespace nearwire::agent
