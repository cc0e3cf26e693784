// The tenants that an operator has given must outlast a reboot, which empties /run. So the machine's own
// agent keeps a copy of its grants (orders.hpp) under /var/lib/nearwire.
#pragma once

#include <atomic>

#include "agent/broker/records.hpp"
#include "base/jobs.hpp"

namespace nearwire::agent {

// The "grants" of a document that was written in the "boot" that it names, as they count in this one.
std::vector<Grant> grants_in(const nlohmann::json& document);

class LastingGrants {
 public:
  explicit LastingGrants(const std::filesystem::path& state_folder);

  // Throws if the copy is damaged, since any VM's tenant is then in doubt.
  [[nodiscard]] std::vector<Grant> read() const;
  // Has the grants among the rows written in the background, unless the copy has them already.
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
