#include "trial/library_time.hpp"

#include <linux/perf_event.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <chrono>
#include <sstream>

#include "agent/common/mapped_file.hpp"
#include "agent/processes/process.hpp"
#include "base/error.hpp"

namespace nearwire::trial {
namespace {

constexpr uint64_t kPeriod = 997'000;  // nanoseconds, out of step with any timer

struct Sample {
  perf_event_header header;
  uint64_t address;
  uint32_t pid;
  uint32_t thread;
};

struct Buffer {
  perf_event_mmap_page control;
  alignas(4096) unsigned char samples[128 << 10];
};
static_assert(sizeof(Buffer::samples) > kLongestSampling * 1e9 / kPeriod * sizeof(Sample));

struct Sampler {
  base::Descriptor event;
  agent::MappedFile<Buffer> buffer;
};

std::vector<Sampler> start_samplers() {
  perf_event_attr what{};
  what.size = sizeof what;
  what.type = PERF_TYPE_SOFTWARE;
  what.config = PERF_COUNT_SW_CPU_CLOCK;
  what.sample_period = kPeriod;
  what.sample_type = PERF_SAMPLE_IP | PERF_SAMPLE_TID;
  what.exclude_kernel = 1;
  std::vector<Sampler> samplers;
  for (int core = 0; core < get_nprocs_conf(); ++core) {
    base::Descriptor event(
        static_cast<int>(syscall(SYS_perf_event_open, &what, -1, core, -1, PERF_FLAG_FD_CLOEXEC)));
    if (!event && errno == ENODEV) continue;  // it is offline
    auto buffer = event ? agent::map_file<Buffer>(event.get()) : nullptr;
    if (!buffer) base::fail_errno("cannot sample the cores with perf_event_open");
    samplers.push_back({std::move(event), std::move(buffer)});
  }
  return samplers;
}

size_t count_in_library(pid_t pid, const std::vector<uint64_t>& addresses) {
  size_t count = 0;
  std::istringstream maps(agent::Process(pid).read("maps"));
  for (std::string line; std::getline(maps, line);) {
    if (line.find("/libnearwire.so") == line.npos && line.find("/nearwire-loader") == line.npos) continue;
    uint64_t from = 0;
    uint64_t to = 0;
    char dash = 0;
    std::istringstream(line) >> std::hex >> from >> dash >> to;
    count += std::ranges::count_if(addresses, [&](uint64_t each) { return each >= from && each < to; });
  }
  return count;
}

}  // namespace

std::map<ino_t, double> cores_in_library(const std::function<void()>& meanwhile) {
  using Clock = std::chrono::steady_clock;
  const std::vector<Sampler> samplers = start_samplers();
  const auto began = Clock::now();
  meanwhile();
  const double periods =
      static_cast<double>(std::chrono::nanoseconds(Clock::now() - began).count()) / kPeriod;
  for (const Sampler& sampler : samplers) ioctl(sampler.event.get(), PERF_EVENT_IOC_DISABLE, 0);
  std::map<pid_t, std::vector<uint64_t>> addresses;
  for (const Sampler& sampler : samplers) {
    // The kernel stops at the buffer's end, since nothing is marked as read.
    for (uint64_t at = 0; at < sampler.buffer->control.data_head;) {
      const auto& sample = *reinterpret_cast<const Sample*>(sampler.buffer->samples + at);
      if (sample.header.type == PERF_RECORD_SAMPLE)
        addresses[static_cast<pid_t>(sample.pid)].push_back(sample.address);
      at += sample.header.size;
    }
  }
  std::map<ino_t, double> cores;
  for (const auto& [pid, own] : addresses) {
    if (const auto place = agent::locate(pid))
      cores[place->netns] += static_cast<double>(count_in_library(pid, own)) / periods;
  }
  return cores;
}

}  // namespace nearwire::trial
