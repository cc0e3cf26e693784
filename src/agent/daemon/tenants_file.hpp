// Declarations (tenants.hpp) must outlast a reboot, which empties /run. So the machine's own agent keeps a
// copy of them under /var/lib/nearwire.
#pragma once

#include <atomic>

#include "agent/broker/records.hpp"
#include "base/jobs.hpp"

namespace nearwire::agent {

// What release 0.5.0 stored in their place. A later one in the list replaces an earlier one.
std::vector<Declaration> declarations_of_grants(const std::vector<nlohmann::json>& grants);
// Those of the copy or of exported records, of this release or of 0.5.0, as they count in this boot.
std::vector<Declaration> declarations_in(const nlohmann::json& document);

class TenantsFile {
 public:
  explicit TenantsFile(const std::filesystem::path& state_folder);

  // Throws if the copy is damaged, since any VM's tenant is then in doubt.
  [[nodiscard]] std::vector<Declaration> read() const;
  // Has the declarations among the rows written in the background, unless the copy has them already.
  void save(const base::Table::Rows& rows);
  void await_saving(std::chrono::milliseconds limit) const { disk_.await_idle(limit); }

 private:
  std::filesystem::path file_;  // empty if no copy is needed
  struct Saving {
    std::atomic<uint64_t> latest;  // an earlier job has nothing to do
    std::atomic<bool> has_failed;
  };
  std::shared_ptr<Saving> saving_ = std::make_shared<Saving>();
  std::optional<std::string> saved_;
  base::JobQueue disk_;
};

}  // namespace nearwire::agent
