// The latest Record of every address in the fleet, and the log of those that this host must pass on. Pure.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <unordered_map>
#include <utility>
#include <vector>

#include "agent/fleet/message.hpp"

namespace nearwire::fleet {

// A VM that is on this host.
struct Resident {
  std::vector<Key> keys;
  uint64_t incarnation = 0;
  Anchor anchor;
};

class Directory {
 public:
  // A death is applied only this long after the news, in which packets under way arrive, and so does the news
  // of an address's next owner.
  static constexpr Time kSettling = 100ms;

  struct Changes {
    std::vector<Record> records;  // to store
    std::set<Key> suspect;        // sockets to these may have lost their peers
    bool hosted = false;          // hosted() may differ
    bool twin = false;            // another running agent has this one's address
  };

  explicit Directory(const Host& self) : self_(self) {}

  // `version` is the wall clock in microseconds, so that it outranks records that have not come yet. 0 is for
  // a VM that was here before the agent restarted, and yields to news that the VM has moved or died since.
  void claim(const Resident& vm, uint64_t version, Time now);
  // The VM is no longer here, but its records stand until another host's replace them.
  void release(const Resident& vm);
  // Only changes records that still place this incarnation here.
  void end(const Resident& vm, Fate fate, Time now);

  void merge(const Record& record, Time now);
  // Notes that the VM is missing, if this is its latest record. Any later one ends that.
  void note_missing(const Record& record, Time now);
  // Takes over passing on the records of `host`, which has failed, perhaps half-way through doing so.
  void adopt(const Endpoint& host);
  // Logs the records of `host` for it alone, which has restarted and may have lost them.
  void remind(const Endpoint& host);
  void drop(const std::function<bool(const Record&)>& unwanted);

  // Fills in an update for `message.to`, from `message.after` on.
  void read_log(Message& message) const;
  [[nodiscard]] uint64_t log_end() const { return log_end_; }

  [[nodiscard]] const Record* find(const Key& key) const;
  [[nodiscard]] std::vector<Record> select(const std::function<bool(const Record&)>& wanted) const;
  // The running VMs that this host answers for.
  [[nodiscard]] std::vector<Record> hosted() const;
  [[nodiscard]] size_t size() const { return entries_.size(); }
  // By the word of a host that has had the VM, and not by a guess of another at this one's address.
  [[nodiscard]] bool is_dead(const Resident& vm) const;
  [[nodiscard]] std::optional<Time> missing_since(const Key& key) const;
  // Takes no account of silent hosts or missing VMs.
  [[nodiscard]] Ruling ruling(const Key& key, Time now) const;

  Changes take_changes() { return std::exchange(changes_, {}); }

 private:
  struct Reboot {
    Time by = kNever;
    Time learned = kNever;
  };
  struct Entry {
    Record record;
    Time learned{};
    Reboot reboot{};  // of its host, as shown by the record of another VM
    Time predecessor_died = kNever;
    std::optional<Time> missing_since{};
    uint64_t logged = 0;    // its place in the log, or 0
    bool presumed = false;  // dead by the word of another boot at its host's address
  };
  struct KeyHash {
    size_t operator()(const Key& key) const noexcept {
      return std::hash<std::string_view>()({reinterpret_cast<const char*>(&key), sizeof key});
    }
  };
  struct Logged {
    Key key;
    bool for_its_host;  // and no other
  };

  [[nodiscard]] bool of_another_boot(const Record& record) const;
  void store(const Record& record, bool pass_on, Time now);
  void presume_ended(const Host& host, Time by, Time now);
  void log(Entry& entry, bool for_its_host);
  void announce(const Key& key, const Resident& vm, uint64_t version, Time now);
  void defend(const Key& key, Time now);

  Host self_;
  std::unordered_map<Key, Entry, KeyHash> entries_;
  std::map<Key, Resident> residents_;
  std::map<uint64_t, Logged> log_;
  std::set<uint64_t> twins_;  // boots that have shown themselves alive at this host's address
  Host last_ended_;
  uint64_t log_end_ = 0;
  Changes changes_;
};

}  // namespace nearwire::fleet
