#include "agent/reports/sampler.hpp"

#include <sched.h>
#include <unistd.h>

#include "agent/reports/links.hpp"
#include "assess/usage.hpp"
#include "base/error.hpp"
#include "base/log.hpp"

namespace nearwire::agent {
namespace {

constexpr std::chrono::seconds kPatience{5};  // with one reading of all the VMs
// A sample takes about a 300th of these, for the host, each VM and each socket.
constexpr std::chrono::milliseconds kRestOfHost{1000};
constexpr std::chrono::milliseconds kRestForVm{500};
constexpr std::chrono::milliseconds kRestForSocket{2};

traffic::Sample empty_sample(const std::string& host) {
  cpu_set_t cores;
  sched_getaffinity(getppid(), sizeof cores, &cores);
  return {host,
          static_cast<double>(CPU_COUNT(&cores)),
          static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize(),
          {}};
}

}  // namespace

// Whatever comes after the deadline is left out.
struct Sampler::Reading {
  struct Member {
    control::VmSpec spec;
    ino_t netns;
    std::optional<VmReading> reading{};
    Closings closings{};
  };

  std::map<std::string, Member> vms;
  std::optional<assess::ProcessReading> processes;
  bool is_over = false;
};

struct Sampler::Run {
  asio::steady_timer pause;
  std::chrono::milliseconds length;
  std::vector<Done> callers;
};

void Sampler::take(std::chrono::milliseconds length, bool is_stranger, Done done) {
  if (length.count() < traffic::kShortestSampleMs || length.count() > traffic::kLongestSampleMs)
    base::fail("a sample lasts from {} to {} ms", traffic::kShortestSampleMs, traffic::kLongestSampleMs);
  if (is_stranger && last_ && Clock::now() < last_is_recent_until_) return done(last_);
  if (const auto run = newest_.lock(); run && !run->callers.empty()) {
    if (is_stranger && last_ && run->length > length) return done(last_);
    if (is_stranger || run->length == length) return run->callers.push_back(std::move(done));
  }
  const auto run = std::make_shared<Run>(Run{asio::steady_timer(loop_), length, {std::move(done)}});
  newest_ = run;
  read(false, [this, run](const auto& before) {
    run->pause.expires_after(run->length);
    run->pause.async_wait([=, this](std::error_code) {
      read(true, [=, this](const auto& after) { finish(run, before, after); });
    });
  });
}

void Sampler::read(bool is_last, const std::function<void(const std::shared_ptr<const Reading>&)>& then) {
  const auto reading = std::make_shared<Reading>();
  // Each part holds the timer, and the last to let go of it ends the wait.
  const auto patience = std::make_shared<asio::steady_timer>(loop_, kPatience);
  patience->async_wait([reading, then](std::error_code) {
    reading->is_over = true;
    then(reading);
  });
  // A look that fails, or whose turn comes too late, leaves its part as it is.
  const auto look = [&, deadline = patience->expiry()](auto& part, auto job) {
    const auto in_time = [job, deadline] {
      return Clock::now() < deadline ? std::optional(job()) : std::nullopt;
    };
    looks_.add(in_time, [&part, reading, patience](auto result) {
      try {
        if (auto found = result.get(); found && !reading->is_over) part = std::move(*found);
      } catch (const std::exception& error) {
        log::warning("traffic_not_sampled", {{"error", error.what()}});
      }
    });
  };
  look(reading->processes, [is_last, half_time = Clock::now() + kPatience / 2] {
    assess::ProcessReading processes = assess::read_processes();
    if (is_last) assess::divide_shared_memory(processes, half_time);
    return processes;
  });
  for (const auto& [name, vm] : registry_.members()) {
    if (!vm->is_here() || !vm->netns) continue;
    Reading::Member& member =
        reading->vms[name] = {vm->spec, assess::inode_of_netns(vm->netns->descriptor.get())};
    look(member.closings, [netns = std::weak_ptr(vm->netns)] {
      const auto held = netns.lock();
      return held ? sockets::read_closings(held->descriptor.get()) : Closings();
    });
    meter_.list_if_prompt(name, [this, &member, reading, patience](const auto& listed, const auto& error) {
      if (error || reading->is_over) return;
      member.reading = VmReading(listed, meter_.sent_by(member.spec.name));
    });
  }
}

void Sampler::finish(const std::shared_ptr<Run>& run, const std::shared_ptr<const Reading>& before,
                     const std::shared_ptr<const Reading>& after) {
  const auto sum_up = [before, after, host = host_] {
    traffic::Sample sample = empty_sample(host);
    std::map<ino_t, traffic::Usage> usages;
    if (before->processes && after->processes)
      usages = assess::usage_between(*before->processes, *after->processes);
    for (const auto& [name, now] : after->vms) {
      const auto earlier = before->vms.find(name);
      const bool has_both = earlier != before->vms.end() && earlier->second.netns == now.netns &&
                            earlier->second.reading && now.reading;
      traffic::VmSample& vm = sample.vms.emplace_back(
          has_both ? now.reading->since(*earlier->second.reading, now.closings) : traffic::VmSample());
      std::tie(vm.name, vm.tenant, vm.addresses, vm.usage) =
          std::tie(name, now.spec.tenant, now.spec.addresses, usages[now.netns]);
    }
    return std::make_shared<const traffic::Sample>(std::move(sample));
  };
  Clock::duration rest = kRestOfHost;
  for (const auto& [name, vm] : after->vms)
    rest += kRestForVm + kRestForSocket * (vm.reading ? vm.reading->sockets() : 0);
  sums_.add(sum_up, [this, run, rest](auto sample) {
    last_ = sample.get();
    last_is_recent_until_ = Clock::now() + rest;
    for (const Done& done : std::exchange(run->callers, {})) done(last_);
  });
}

}  // namespace nearwire::agent
