// The latest record of each address that this host knows. It is pure.
//
// Order. A host gives each change a version above the one that it knows. If it knew too little, as after a
// boot with no network, it later meets a record that outranks its own. It then defends its VM with a higher
// version, unless that record is of a younger VM. Ages come from steady clocks, so no wall clock has a say.
//
// Deaths. The death of an address's last owner is kept beside the record of the next, and is stored and
// passed on in front of it. So a host learns of the death however soon the VM restarts.
//
// Standing. What is known of an address's owner is one of these. A later record starts again from the first
// column.
//
//   Its record   Then                                Standing    Its connections
//   running                                          kRunning    follow its host's life
//   running      a notice that it has departed       kDeparted   the same, but it is no sign of that life
//   awaited      its time runs out, on any host      kMissing    are kept until then, whatever its host does
//   running      a notice that it is missing         kMissing    are kept while the address answers
//   dead         nobody announced it in time         kGivenUp    the same
//   either       its host's next boot has spoken     kOutlived   the same
//   dead         its host saw that                   kDead       must each answer for themselves
//   removed                                          kRemoved    are left alone
//
// Cost. No call but `visit` and `date_stored_changes` grows with the size of the directory.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "agent/fleet/message.hpp"

namespace nearwire::fleet {

// A VM that is on this host.
struct Resident {
  std::vector<AddressKey> keys;
  uint64_t incarnation = 0;
  Anchor anchor;
};

enum class Standing { kRunning, kDeparted, kMissing, kGivenUp, kOutlived, kDead, kRemoved };

enum class Arrival {
  kNew,       // the VM has just started or arrived
  kRestored,  // it was here before the agent restarted, and yields to news that it has moved or died since
};

class Directory {
 public:
  struct Changes {
    std::vector<AddressRecord> records;  // to store
    std::set<AddressKey> suspect;        // sockets to these may have lost their peers
    bool hosted = false;                 // hosted() may differ
    bool twin = false;                   // another running agent has this one's address
  };

  // A boot of a host has ended, by the word of the next boot at that address.
  struct Reboot {
    Time by = kNever;  // it had ended by then
    Time learned = kNever;
  };

  // All that is known of one address.
  struct Dossier {
    AddressRecord record;
    Time learned{};               // when this agent got the record
    Time dumped{};                // if the record is awaited. Its notice of departure says when
    Time born{};                  // the earliest start that any record of this incarnation has given
    Time changed_hands = kNever;  // the address has had its present owner since this time at the latest
    Time predecessor_died = kNever;
    bool has_had_other_owner = false;
    std::shared_ptr<const AddressRecord> death{};      // the predecessor's, if a host has reported it
    std::shared_ptr<const AddressRecord> displaced{};  // the predecessor's, if it was still running
    std::optional<Endpoint> last_host{};  // where the address was before it came to its present host
    Reboot reboot{};                      // of the VM's host
    bool departed = false;                // the VM is leaving its host, so it is no sign of that host's life
    Time departed_by = kForever;          // when this agent learned that
    std::optional<Time> missing_since{};  // its process there has ended too
    Time heard = kNever;                  // on any connection, since the record came
    Time silenced = kNever;               // it is dead, and its last packet had come by then
    bool is_spent = false;                // the same, whenever that was
    SocketQuery::State remains = SocketQuery::State::kRemainsUnknown;
    bool delivers = false;        // by its host's last word: see check/delivery.hpp
    bool is_passed_on = false;    // this host sees to it that the address's homes have the record
    bool was_in_transit = false;  // until this record came

    [[nodiscard]] bool is_delivering(Time now) const {
      return delivers && now < record.since + kLongestDrain;
    }
    [[nodiscard]] Time restore_due() const { return dumped + record.time_to_restore(); }
    [[nodiscard]] bool awaits_restore(Time now) const {
      return record.is_awaited() && !missing_since && now < restore_due();
    }
    // It may be running on a host that has not announced it.
    [[nodiscard]] bool is_adrift() const {
      return standing() >= Standing::kMissing && standing() <= Standing::kOutlived;
    }
    void note_change_of_hands(Time now) {
      changed_hands = now;
      has_had_other_owner = true;
    }
    [[nodiscard]] Standing standing() const;
    [[nodiscard]] AddressRecord notice() const;  // of its departure, or of its delivery if it is dead
    // Adds what another directory must merge to know as much. That is kMostRecords at most.
    void add_records(std::vector<AddressRecord>& records) const;
    // Equal for two that would add the same records.
    [[nodiscard]] uint64_t digest() const;
    [[nodiscard]] bool names(const Address& host) const;

    static constexpr size_t kMostRecords = 3;
  };

  using Dossiers = std::vector<const Dossier*>;

  explicit Directory(const HostBoot& self) : self_(self) {}

  void claim(const Resident& vm, Arrival arrival, Time now);
  // The VM is no longer here, but its records stand until another host's replace them.
  void release(const Resident& vm);
  // Its records stand, and are no longer defended against a next owner's.
  void drop_claims(const Resident& vm);
  // These two only change records that still place this incarnation here. `since` is the time of the event.
  // An anchor of kExited goes into the record.
  void end(const Resident& vm, VmFate fate, Time since);
  void give_up_for_dead(const Resident& vm, Time since);
  // Changes the fate of a VM that no host answers for.
  void revise(const AddressKey& key, VmFate fate, Time now, const Anchor& mark = {});

  // Says where this host is, which has or had that address.
  void announce_host(const Address& address, Time now);
  // The same even if that is known. See kHostsTenant.
  void describe_host(const Address& address, Time pause, Time now);

  // A notice takes effect if it is of the VM's latest record, and lasts until a later one comes.
  void merge(const AddressRecord& record, Time now);
  // Call it after merging what an earlier agent stored, whose news of changes of owner is not new.
  void date_stored_changes(Time now);
  // Gives notice of a VM that the record places here.
  void note_leaving(AddressRecord record, Stage stage, Time now);
  void note_heard(const AddressKey& key, Time time);
  // `time` may be kNever.
  void note_silenced(const AddressKey& key, Time time);
  void note_remains(const AddressKey& key, SocketQuery::State remains) {
    dossiers_.at(key).remains = remains;
  }
  void note_delivering(const AddressKey& key, bool delivers);
  // `host` has been silent since `since`, so it has not handed over the addresses that were taken after that.
  void note_silent(const Endpoint& host, Time since, Time now);
  // Takes over passing on the records of `host`, which has failed, perhaps half-way through doing so. They
  // include those of the VMs that have left it: a host that missed the move takes them for signs of its life.
  void adopt(const Endpoint& host, const std::function<bool(const Address&)>& is_kept);
  // Forgets what has ended before `time` or is not needed, on the next few hosts. So many `calls` reach all.
  void drop_old(Time time, size_t calls, const std::function<bool(const Dossier&)>& is_needed);
  // Forgets the VMs that ran on it.
  void drop_host(const Endpoint& host);

  [[nodiscard]] const Dossier* dossier(const AddressKey& key) const;
  [[nodiscard]] const AddressRecord* find(const AddressKey& key) const;
  // The record of the host that has moved from there, if no other is known to have come.
  [[nodiscard]] const AddressRecord* move_from(const Address& address) const;
  // Of all tenants.
  [[nodiscard]] Dossiers with_address(const Address& address) const;
  // Whether any address is in its /16, or for IPv6 its /48.
  [[nodiscard]] bool has_any_near(const Address& address) const;
  // Those whose latest record is of a host at that address.
  [[nodiscard]] Dossiers on_host(const Address& host) const;
  // The addresses whose owners have died within kLongestDrain, and have no successor.
  [[nodiscard]] std::vector<AddressKey> vacant(Time now) const;
  // Forgets those that were heard only before `time`.
  Dossiers adrift_and_heard_since(Time time);
  // Shows `most` dossiers from `from` on, and returns where to go on, unless that was the last.
  std::optional<AddressKey> visit(const std::function<void(const Dossier&)>& show,
                                  const AddressKey& from = {}, size_t most = SIZE_MAX) const;
  // The running VMs that this host answers for.
  [[nodiscard]] std::vector<AddressRecord> hosted() const;
  // Those of them that are leaving it.
  [[nodiscard]] std::vector<AddressRecord> departures() const;
  // Those that are between a dump and a restore, on any host, and have not gone missing.
  [[nodiscard]] std::vector<AddressRecord> awaited() const;
  [[nodiscard]] size_t size() const { return dossiers_.size() - moves_; }
  // By the word of a host that saw it, and not by a guess of another.
  [[nodiscard]] bool is_dead(const Resident& vm) const;
  // Two hosts use the address, and the record is about the other's VM.
  [[nodiscard]] bool is_contested(const AddressKey& key) const;

  Changes take_changes() { return std::exchange(changes_, {}); }
  // The addresses whose dossiers have something new to tell, or are gone.
  std::vector<AddressKey> take_news() { return std::exchange(news_, {}); }

 private:
  // This host's word on one address: that a VM runs here, or has died here.
  struct OwnClaim {
    Resident vm;
    Time born;                   // kNever if that is not known
    bool certain;                // this agent or its records saw the VM come
    std::optional<Time> died{};  // while it was here
    int defences = 0;            // against other hosts that say the VM is theirs
    bool departed = false;       // so any host that announces the VM is right
    bool called_off = false;     // its migration, so what dies on another host is a copy
    bool yielded = false;        // to a younger VM, until that withdraws
  };
  struct ByAddress {
    bool operator()(const AddressKey& one, const AddressKey& other) const {
      return std::tie(one.address, one.tenant) < std::tie(other.address, other.tenant);
    }
  };

  [[nodiscard]] bool of_another_boot(const AddressRecord& record) const;
  [[nodiscard]] std::vector<AddressKey> keys_naming(const Address& host) const;
  void drop(const Address& host, const std::function<bool(const AddressRecord&)>& unwanted);
  void take_notice(const AddressRecord& notice, Time now);
  void index_if_adrift(const Dossier& dossier);
  void conclude(const Resident& vm, VmFate fate, Time since, const std::optional<Anchor>& mark);
  void keep_death(Dossier& dossier, const AddressRecord& death, Time now);
  void store(const AddressRecord& record, bool pass_on, Time now);
  void note_next_owner(Dossier& dossier, const AddressRecord& next, Time now);
  void note_displaced_died(Dossier& dossier, Time now);
  void presume_ended(const HostBoot& host, Time by, Time now);
  void note_news(Dossier& dossier, bool pass_on);
  void announce(const AddressKey& key, const OwnClaim& claim, Time now);
  bool outweighs(OwnClaim& claim, const AddressRecord& known) const;
  void defend(const AddressKey& key, Time now);

  HostBoot self_;
  std::map<AddressKey, Dossier, ByAddress> dossiers_;
  // The indexes. Each but the first three may also have keys that no longer belong there.
  std::set<AddressKey> hosted_;
  std::set<AddressKey> departed_;  // of those
  std::set<AddressKey> awaited_;
  std::map<Address, std::vector<AddressKey>> by_host_;  // that a dossier names
  std::set<std::pair<Time, AddressKey>> by_death_;
  std::set<AddressKey> heard_adrift_;
  Address last_dropped_;  // of the hosts
  size_t moves_ = 0;      // dossiers of kHostsTenant
  std::map<AddressKey, OwnClaim> claims_;
  std::set<uint64_t> twins_;  // boots that have shown themselves alive at this host's address
  HostBoot last_ended_;
  std::vector<AddressKey> news_;
  Changes changes_;
};

}  // namespace nearwire::fleet
