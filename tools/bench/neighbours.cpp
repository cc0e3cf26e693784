#include "bench/neighbours.hpp"

#include <fmt/format.h>

#include "base/paths.hpp"

namespace nearwire::bench {

BatchJobs::BatchJobs(const Rig& rig) {
  for (const int cpu : rig.cpus()) {
    const Pinned pinned({cpu});
    const Words joining = rig.groups().joining(fmt::format("{}{}", kBatchGroup, cpu));
    jobs_.push_back(
        std::make_unique<Process>("a batch job", joining + Words{base::installed_part("batch-job")}));
  }
  progress();
}

double BatchJobs::progress() {
  const auto since = std::exchange(last_asked_, Clock::now());
  for (const auto& job : jobs_) job->write_line("");
  double units = 0;
  for (const auto& job : jobs_) units += std::stod(job->read_line(Seconds(60)));
  return units / Seconds(last_asked_ - since).count();
}

Quota::Quota(const Rig& rig, std::string part, double cores) : rig_(rig), part_(std::move(part)) {
  rig.groups().set_quota(part_, cores);
}

Quota::~Quota() {
  try {
    rig_.groups().set_quota(part_, 0);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the quota ends with the lab anyway
  }
}

}  // namespace nearwire::bench
