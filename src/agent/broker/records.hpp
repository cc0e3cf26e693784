// What an agent must remember for its successor, as rows of a table. A change writes its own row alone.
#pragma once

#include <filesystem>
#include <vector>

#include "agent/broker/policy.hpp"
#include "base/table.hpp"
#include "control/enrolments.hpp"

namespace nearwire::agent {

struct VmRecord {
  control::VmSpec spec;
  uint64_t netns_cookie = 0;
  bool discovered = false;
  bool departed = false;
  std::string destination;
  uint64_t run =
      0;  // what the fleet calls this run of the VM. Release 0.3.0 has none, and used the incarnation
  std::vector<control::Enrolment> enrolments{};  // of a container, in case the state folder loses them
  std::vector<pid_t> stragglers{};               // release 0.5.0 kept the record of a removed VM for these
  // On the steady clock, if it has been dumped. This is in case the fleet's files are lost.
  int64_t restore_due_ms = 0;

  [[nodiscard]] uint64_t run_in_fleet() const { return run != 0 ? run : spec.incarnation; }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(VmRecord, spec, netns_cookie, discovered, departed,
                                                destination, run, enrolments, stragglers, restore_due_ms)

// A VM whose crash was found late. The processes that started while no agent watched may be its own.
struct UnseenDeath {
  VmRecord vm;
  int64_t found_ms = 0;  // on the steady clock
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(UnseenDeath, vm, found_ms)

// See Orders.
struct Order {
  uint64_t netns_cookie = 0;
  std::string netns;  // its latest path
  std::string name;
  bool has_tenant = false;
  std::string tenant;
  std::vector<std::string> holders{};  // of its enrolments, if it is a container
  // How the container differs from what its runtimes say.
  std::vector<std::string> added{};
  std::vector<std::string> dropped{};
  int pid = 0;
  bool has_lapsed = false;    // the VM that it was given for has been removed, or has lost its last network
  bool is_inherited = false;  // from a Declaration or a checkpoint
  std::vector<std::string> awaited{};  // those of `added` that no link has had yet
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Order, netns_cookie, netns, name, has_tenant, tenant, holders,
                                                added, dropped, pid, has_lapsed, is_inherited, awaited)

// See Tenants.
struct Declaration {
  std::string subject;
  std::string tenant;
  bool holds = false;  // otherwise only an earlier VM had that tenant
  // Orders declarations, also between hosts. It is the time of day in microseconds, or else just above the
  // latest that this host has seen, so a slow clock does no harm. The oldest is forgotten first.
  int64_t serial = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Declaration, subject, tenant, holds, serial)

// Changes made by command, on top of the configuration.
struct Adjustments {
  Policy policy;
  int64_t budget = -1;                    // negative: as configured
  bool has_left = false;                  // the agent registers no VM by itself
  bool is_being_removed = false;          // that is why it has left
  std::set<uint64_t> left_for_removal{};  // the cookies of the VMs that only `vm add` would bring back
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Adjustments, policy, budget, has_left, is_being_removed,
                                                left_for_removal)

struct Records {
  std::vector<VmRecord> vms;
  Adjustments adjustments;
  std::string lease_key;  // see LeaseSigner
  std::vector<UnseenDeath> unseen_deaths;
  std::vector<VmRecord> released;
  // The cookies of those in discovery's folder whose VMs were removed, crashed or not, until it finds them
  // again.
  std::set<uint64_t> crashed_namespaces{};
  // The enrolments of each container that was removed by command. Its files no longer register it.
  std::vector<control::Enrolment> removed_containers{};
  std::vector<uint32_t> home_cores{};  // which a new worker keeps off while it starts
  std::vector<Order> orders{};
  bool has_orders = false;  // release 0.4.0 keeps none
  std::vector<Declaration> tenants{};
  std::vector<nlohmann::json> grants{};  // what release 0.5.0 has in their place
  // VMs that had departed or that a leave has let go, while their crashes may yet be reported here.
  std::vector<VmRecord> former{};
  std::vector<nlohmann::json> machines{};  // each a qemu::MachineRecord
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Records, vms, adjustments, lease_key, unseen_deaths, released,
                                                crashed_namespaces, removed_containers, home_cores, orders,
                                                has_orders, tenants, grants, former, machines)

class RecordTable {
 public:
  // The lists of Records, whose members each have a row.
  enum class List { kVms, kReleased, kUnseenDeaths, kFormer };
  // How their keys begin.
  static constexpr std::string_view kTenants = "tenants/";
  static constexpr std::string_view kGrants = "grants/";

  explicit RecordTable(std::filesystem::path file) : table_(std::move(file)) {}

  static std::string key_of(List list, const VmRecord& record);
  static std::string key_of(const Declaration& declaration);
  static std::string key_of_machine(const std::string& name) { return "machines/" + name; }
  static std::string key_of_order(uint64_t netns_cookie);

  // Leaves out any row that is damaged.
  static Records read(const base::Table::Rows& rows);
  [[nodiscard]] Records read() const { return read(table_.rows()); }
  // `key` is from `key_of`, or names another field of Records.
  void put(const std::string& key, const nlohmann::json& value) { table_.put(key, value.dump()); }
  void erase(const std::string& key) { table_.put(key, ""); }
  void replace(const Records& records);

  base::Table& table() { return table_; }

 private:
  base::Table table_;
};

}  // namespace nearwire::agent
