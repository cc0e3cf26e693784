#include "agent/daemon/lasting_grants.hpp"

#include <fcntl.h>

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

void write_copy(const fs::path& file, const std::string& grants) {
  if (grants.empty() && !exists(file)) return;
  create_directories(file.parent_path());
  const fs::path draft = file.native() + ".unsynced";
  base::replace_file(draft,
                     {fmt::format(R"({{"boot":{},"grants":[{}]}})", json(control::boot_id()).dump(), grants)},
                     S_IRUSR | S_IWUSR);
  sync(draft);
  rename(draft, file);
  sync(file.parent_path());
}

}  // namespace

// The machine's tenant and the steady clock are both new at each boot.
std::vector<Grant> grants_in(const json& document) {
  const std::string then = control::machines_tenant(document.at("boot"));
  const std::string now = control::machines_tenant();
  auto grants = document.value("grants", std::vector<Grant>());
  std::ranges::sort(grants, std::greater(), &Grant::noted);
  int64_t earlier = 0;
  for (Grant& grant : grants) {
    if (grant.given.starts_with(then)) grant.given.replace(0, then.size(), now);
    if (grant.tenant == then) grant.tenant = now;
    grant.noted = --earlier;
  }
  return grants;
}

LastingGrants::LastingGrants(const fs::path& state_folder)
    : file_(is_machines(state_folder) ? "/var/lib/nearwire/tenants.json" : "") {}

std::vector<Grant> LastingGrants::read() const try {
  return exists(file_) ? grants_in(json::parse(base::read_file(file_))) : std::vector<Grant>();
} catch (const json::exception& error) {
  base::fail("{} is damaged: restore it, or delete it and repeat each `vm add --tenant` ({})", file_.native(),
             error.what());
}

void LastingGrants::save(const base::Table::Rows& rows) {
  if (file_.empty()) return;
  std::string grants;
  for (auto row = rows.lower_bound(RecordTable::kGrants);
       row != rows.end() && row->first.starts_with(RecordTable::kGrants); ++row)
    grants += (grants.empty() ? "" : ",") + row->second;
  if (saved_ == grants && !(saving_->has_failed && disk_.await_idle({}))) return;
  saved_ = grants;
  disk_.add([file = file_, grants, saving = saving_, number = ++saving_->latest] {
    if (number != saving->latest) return;
    try {
      write_copy(file, grants);
      saving->has_failed = false;
    } catch (const std::runtime_error& error) {
      if (!saving->has_failed.exchange(true)) log::warning("tenants_not_saved", {{"error", error.what()}});
    }
  });
}

}  // namespace nearwire::agent
