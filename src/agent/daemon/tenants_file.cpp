#include "agent/daemon/tenants_file.hpp"

#include <fcntl.h>

#include <span>

#include "agent/daemon/subjects.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"
#include "control/places.hpp"

namespace nearwire::agent {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

bool is_machines(const fs::path& state_folder) {
  return (state_folder / "").lexically_normal() == fs::path(control::kMachineStateFolder) / "";
}

void sync(const fs::path& path) {
  base::check(fsync(base::open_file(path, O_RDONLY).get()), "cannot write {}", path.native());
}

// Release 0.5.0 finds no "boot" in it. So it refuses the copy, and does not take it for an empty one.
void write_copy(const fs::path& file, const std::string& declarations) {
  if (declarations.empty() && !exists(file)) return;
  create_directories(file.parent_path());
  const fs::path draft = file.native() + ".unsynced";
  base::replace_file(
      draft,
      {fmt::format(R"({{"boot_id":{},"tenants":[{}]}})", json(control::boot_id()).dump(), declarations)},
      S_IRUSR | S_IWUSR);
  sync(draft);
  rename(draft, file);
  sync(file.parent_path());
}

// Of release 0.5.0.
struct Grant {
  std::string name;
  std::string tenant;
  std::vector<std::string> holders;  // if it is a container's
  std::string given;                 // the tenant that the container would have had
  bool has_stopped = false;
  int64_t noted = 0;  // on the steady clock
  bool is_hosts = false;
  std::set<std::string> aliases;  // the container's other names
  int64_t stamp = 0;              // a Declaration's serial
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Grant, name, tenant, holders, given, has_stopped, noted,
                                                is_hosts, aliases, stamp)

// A grant does not say which of its containers were sidecars. So one with a chosen id keeps the tenant if it
// was alone or gave the VM its name. If none did, the tenant of each is unknown.
void convert_container(Grant grant, std::vector<Declaration>& into) {
  if (!grant.name.empty()) grant.aliases.insert(grant.name);
  for (const std::string& name : grant.aliases) into.push_back({subject::kContainer + name, grant.tenant});
  const auto is_runtimes = [](const std::string& holder) { return holder.find(':') != std::string::npos; };
  if (std::ranges::any_of(grant.holders, is_runtimes)) std::erase_if(grant.holders, std::not_fn(is_runtimes));
  std::set<std::string> all;
  std::set<std::string> certain;
  for (const std::string& holder : grant.holders) {
    const std::string id = *all.insert(subject::of_holder(holder)).first;
    if (subject::is_unique(id) || grant.aliases.contains(id.substr(id.rfind(':') + 1))) certain.insert(id);
  }
  for (const std::string& id : certain.empty() ? all : certain)
    into.push_back({id, grant.tenant, !certain.empty() || all.size() == 1});
}

}  // namespace

std::vector<Declaration> declarations_of_grants(const std::vector<json>& grants) {
  std::vector<Grant> oldest_first(grants.begin(), grants.end());
  std::ranges::sort(oldest_first, {}, &Grant::noted);
  std::vector<Declaration> declarations;
  for (const Grant& grant : oldest_first) {
    const size_t first = declarations.size();
    if (grant.is_hosts) {
      declarations.push_back({subject::kHost, grant.tenant, true});
    } else if (grant.holders.empty()) {
      declarations.push_back({subject::kVm + grant.name, grant.tenant, !grant.has_stopped});
    } else if (!grant.name.empty() || grant.tenant != grant.given) {
      convert_container(grant, declarations);
    } else {  // a replica, which replaces no namesake
      for (const std::string& holder : grant.holders) {
        const std::string id = subject::of_holder(holder);
        if (subject::is_unique(id)) declarations.push_back({id, grant.tenant});
      }
    }
    for (Declaration& each : std::span(declarations).subspan(first)) each.serial = grant.stamp;
  }
  return declarations;
}

// The machine's tenant is new at each boot.
std::vector<Declaration> declarations_in(const json& document) {
  const bool is_converted = document.contains("tenants");
  auto declarations = is_converted ? document["tenants"].get<std::vector<Declaration>>()
                                   : declarations_of_grants(document.value("grants", std::vector<json>()));
  const std::string then =
      control::machines_tenant(document.at(document.contains("boot") ? "boot" : "boot_id"));
  for (Declaration& each : declarations) {
    if (each.tenant == then) each.tenant = control::machines_tenant();
  }
  return declarations;
}

TenantsFile::TenantsFile(const fs::path& state_folder)
    : file_(is_machines(state_folder) ? "/var/lib/nearwire/tenants.json" : "") {}

std::vector<Declaration> TenantsFile::read() const try {
  return exists(file_) ? declarations_in(json::parse(base::read_file(file_))) : std::vector<Declaration>();
} catch (const json::exception& error) {
  base::fail("{} is damaged: restore it, or delete it and repeat each `vm add --tenant` ({})", file_.native(),
             error.what());
}

void TenantsFile::save(const base::Table::Rows& rows) {
  if (file_.empty()) return;
  std::string declarations;
  for (auto row = rows.lower_bound(RecordTable::kTenants);
       row != rows.end() && row->first.starts_with(RecordTable::kTenants); ++row)
    declarations += (declarations.empty() ? "" : ",") + row->second;
  if (saved_ == declarations && !(saving_->has_failed && disk_.await_idle({}))) return;
  saved_ = declarations;
  disk_.add([file = file_, declarations, saving = saving_, number = ++saving_->latest] {
    if (number != saving->latest) return;
    try {
      write_copy(file, declarations);
      saving->has_failed = false;
    } catch (const std::runtime_error& error) {
      if (!saving->has_failed.exchange(true)) log::warning("tenants_not_saved", {{"error", error.what()}});
    }
  });
}

}  // namespace nearwire::agent
