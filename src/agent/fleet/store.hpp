// What an agent leaves to the next of this boot: a host that crashes while this one's agent is down cannot
// say which VMs it had. Losing the files costs nothing while other hosts are up. The folder must be in
// memory, since each call writes at once.
//
// fleet.log has the directory. Each change is appended, and no call does more than a slice of any other work:
//
//   State       A call of `save`                    Next
//   kAppending  appends                             kRewriting, once the log is too long or gone
//   kRewriting  also copies a slice to a new log    kAppending, once that has taken the old one's place
//   kFailed     does nothing, after an error        kRewriting, a little later
//
// fleet.doubts has the hosts that have stopped answering, and fleet.host this one's address. fleet.pulse says
// when the VMs' processes were last watched, and fleet.unplugged which VMs have just been found with no link.
// Each file begins with a line that gives the format and the boot.
#pragma once

#include <filesystem>

#include "agent/fleet/directory.hpp"
#include "agent/fleet/membership.hpp"
#include "base/descriptor.hpp"

namespace nearwire::fleet {

class Store {
 public:
  struct Contents {
    std::vector<AddressRecord> records;
    std::vector<Membership::Suspect> suspects;  // so that a restart does not put their verdicts off
    std::optional<Address> address;             // that the last agent had
  };

  Store(std::filesystem::path folder, uint64_t boot);

  // It also reads the files that releases up to 0.4.0 had in place of the log.
  [[nodiscard]] Contents load() const;
  // Call it often, with or without changes.
  void save(const std::vector<AddressRecord>& changed, const Directory& directory, Time now);
  void save_suspects(const std::vector<Membership::Suspect>& hosts);
  void save_address(const Address& address) const;
  // By their incarnations.
  void save_unplugged(const std::set<uint64_t>& vms);
  [[nodiscard]] std::set<uint64_t> last_unplugged() const;
  // When the VMs' processes were last being watched. Any thread may call these two.
  void save_pulse(Time now) const;
  [[nodiscard]] Time last_pulse() const;

 private:
  enum class State { kAppending, kRewriting, kFailed };

  // What follows the header, or nothing if the file is not of this boot and format.
  [[nodiscard]] std::string read(const char* name) const;
  bool write(const char* name, const std::string& body) const;  // NOLINT(modernize-use-nodiscard)
  void open_log();
  [[nodiscard]] bool needs_rewriting(const Directory& directory) const;
  void begin_rewriting();
  void copy_slice(const Directory& directory);

  const std::filesystem::path folder_;
  const std::string header_;
  State state_ = State::kAppending;
  base::Descriptor log_;
  base::Descriptor next_log_;
  AddressKey next_slice_;
  size_t rewritten_ = 0;  // the log's size when it was
  Time next_look_ = kNever;
  bool has_warned_ = false;
  std::optional<std::vector<Membership::Suspect>> suspects_;  // as last saved
  std::set<uint64_t> unplugged_ = last_unplugged();           // the same
};

}  // namespace nearwire::fleet
