// The operator's declarations of tenants. They outlast namespaces and reboots, and each is about one subject:
//
//   host            the machine's own network namespace
//   id/ID           the container to which its engine has given that id
//   container/NAME  a container whose VM has that name, or has asked for it
//   vm/NAME         any other VM of that name
//
// `vm add --tenant` speaks of one VM, so it holds only for subjects that no other VM can be: the host, and
// random ids. A name, or an id that a user has chosen, may come again. Its declaration is then kept as one
// that does not hold: the tenant of the next VM that has it is unknown, and that VM shares with nobody.
#pragma once

#include <optional>

#include "agent/broker/records.hpp"

namespace nearwire::agent {

class Registry;

// Whether the path names the machine's own network namespace.
bool is_hosts(const std::string& netns);

class Tenants {
 public:
  // Those of a VM's namespace. There are none unless it is a container.
  using Enrolments = std::vector<control::Enrolment>;

  Tenants(RecordTable& table, const Registry& registry, const Records& stored);

  // Nothing if `vm` keeps the tenant that it has by its annotation, its network or by default. It may be a
  // fleet::unknown_tenant.
  [[nodiscard]] std::optional<std::string> tenant_of(const control::VmSpec& vm,
                                                     const Enrolments& enrolments) const;

  // For `vm add --tenant`.
  void declare(const control::VmSpec& vm, const Enrolments& enrolments);
  // The next container that asks for this one's name may be its replacement, so its tenant is unknown. Those
  // that have asked for it already are not.
  void guard_name(const control::VmSpec& container, const Enrolments& enrolments);
  // A checkpoint carries the declaration for its container's ids, and its serial. The later one counts.
  [[nodiscard]] int64_t serial_of(const std::string& tenant, const Enrolments& enrolments) const;
  void note_restore(const control::VmSpec& container, const Enrolments& enrolments);
  // After a plain `vm remove`, the name is free for another VM.
  void note_removal(const std::string& name);

  // For `nearwire tenant`.
  void set(const std::string& subject, const std::string& tenant);
  void unset(const std::string& subject);
  [[nodiscard]] std::vector<Declaration> all() const;

 private:
  [[nodiscard]] const Declaration* find(const std::string& subject) const;
  void put(Declaration declaration);  // with the next serial
  void store(const Declaration& declaration);
  void erase(const std::string& subject);
  void forget_oldest();

  RecordTable& table_;
  const Registry& registry_;
  std::map<std::string, Declaration> declarations_;  // by subject
  int64_t last_serial_ = 0;
};

}  // namespace nearwire::agent
