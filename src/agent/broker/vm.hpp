#pragma once

#include <memory>
#include <set>
#include <unordered_map>
#include <vector>

#include "agent/broker/blocked_sockets.hpp"
#include "agent/broker/channel_supplier.hpp"
#include "agent/broker/life.hpp"
#include "agent/broker/policy.hpp"
#include "agent/broker/recalled_sockets.hpp"
#include "agent/broker/records.hpp"
#include "agent/channels/crash_notice.hpp"
#include "agent/common/barrier.hpp"
#include "agent/common/scheduling.hpp"
#include "agent/fleet/check/remote_checks.hpp"
#include "agent/messages/messages.hpp"
#include "protocol/wire/mailbox.hpp"

namespace nearwire::agent {

class HeldChannel;
struct Party;

struct Quotas {
  std::shared_ptr<Quota> memory;  // bytes
  std::shared_ptr<Quota> descriptors;
  std::shared_ptr<Quota> offers;
};

// What the broker holds for one run of a VM.
struct Vm {
  // Is called with an empty text, or with what has gone wrong.
  using Departed = std::function<void(const std::string& error)>;

  Vm(VmId number, Rota& rota, const Quotas& quotas, const VmRecord& record);

  [[nodiscard]] bool owns(const sockets::Address& address) const { return addresses.contains(address); }
  [[nodiscard]] bool is_here() const { return life::is_here(state); }
  [[nodiscard]] bool is_away() const { return life::is_away(state); }
  // Those that the containers in it have asked for, where it has got another.
  [[nodiscard]] std::set<std::string> aliases() const;
  // By its name or an alias.
  [[nodiscard]] bool is_among(const std::set<std::string>& names) const;
  [[nodiscard]] bool is_kept_on_tcp(const Policy& policy) const {
    return policy.drained || is_among(policy.vms);
  }
  [[nodiscard]] VmRecord record() const;
  // Whoever holds the result keeps the VM's departure from being confirmed.
  std::shared_ptr<Barrier> seals_under_way();

  VmId id;
  life::State state = life::State::kNew;  // only Registry::apply changes it

  // See VmRecord.
  control::VmSpec spec;
  uint64_t netns_cookie;
  bool discovered;
  std::string destination;
  uint64_t run;
  std::vector<control::Enrolment> enrolments;
  int64_t restore_due_ms;
  int64_t found_dead_ms = 0;  // see UnseenDeath
  std::string row;            // the key under which it is stored

  ChannelSupplier* supplier = nullptr;   // null unless it has a kernel of its own
  fleet::Forward forward;                // likewise
  std::shared_ptr<const Netns> netns;    // null if it has, and once it is dead
  bool has_door = false;                 // a program may have taken the address
  std::set<sockets::Address> addresses;  // those of `spec` that are beyond dispute
  uint64_t admission = 0;  // differs each time that the fleet is told that it is here. 0: it is about to be
  Ticket search = 0;       // of the latest request to seal its orphans
  std::vector<Departed> departures;  // that await their answer
  Clock::time_point departure_began;
  std::weak_ptr<Barrier> seals;  // expired if none is under way

  struct Place {
    HeldChannel* channel;
    uint16_t slot;
    uint16_t side;
  };
  std::unordered_map<uint64_t, Place> slots;  // the latest of each of its sockets, by cookie
  RecalledSockets recalled;

  std::set<Party*> parties;
  std::set<Ticket> unexamined;  // offers, of which one batch at a time is with the local part
  std::optional<Clock::time_point> examined_since;
  Clock::time_point network_changed;
  bool has_helpers = false;  // see Meetings::note_helpers
  BlockedSockets blocked;

  // Memory for new channels and for growth is counted apart, so that a VM whose channels have grown can still
  // get a new one.
  std::shared_ptr<Share> founding_memory;
  std::shared_ptr<Share> growth_memory;
  std::shared_ptr<Share> descriptors;
  std::shared_ptr<Share> offers;
  Claim own_descriptors;
  std::shared_ptr<Turns> turns;
  std::shared_ptr<CrashNotice> crash_notice = std::make_shared<CrashNotice>();
};

// A process with a session, as the broker knows it.
struct Party : std::enable_shared_from_this<Party> {
  Party(SessionId number, Vm& home, pid_t process, const to_local::Line& line)
      : session(number), vm(home), pid(process), local(line) {}

  template <typename Message>
  void tell(const Message& message, Enclosures enclosures = {}) const {
    local(to_local::Tell{session, message, std::move(enclosures)});
  }
  void refuse(const wire::Offer& offer, wire::Reason reason) const {
    tell(wire::Refuse{.reason = static_cast<uint32_t>(reason), .token = offer.token});
  }

  SessionId session;
  Vm& vm;
  pid_t pid;
  const to_local::Line& local;
  std::shared_ptr<MemoryGroup> memory_group;  // known before it has an offer or a channel
  Clock::time_point began = Clock::now();     // and so the VM has been here since
  bool has_died = false;
  bool has_exited = false;     // and not just closed its session
  uint64_t name = 0;           // by its tickets, once it has a channel by them or has asked for one
  Clock::time_point asked_at;  // to meet anybody
  SessionId family = session;
  std::string kin;  // what its family has in common. Empty if it has none
};

}  // namespace nearwire::agent
