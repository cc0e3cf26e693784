#include "agent/pairing/inspector.hpp"

#include <asio/post.hpp>

namespace nearwire::agent {
namespace {

constexpr std::chrono::milliseconds kFirstPulse{5};

}  // namespace

void Inspector::ask(const HolderQuery& query, Verdict verdict) {
  queries_.push_back(query);
  waiting_.push_back(std::move(verdict));
  if (!busy_) schedule();
}

void Inspector::schedule() {
  busy_ = true;
  timer_.expires_at(std::max(allowance_.next_start(), Clock::now()));
  timer_.async_wait([weak = weak_from_this()](std::error_code) {
    if (const auto inspector = weak.lock()) inspector->start_batch();
  });
}

void Inspector::start_batch() {
  under_way_ = std::exchange(waiting_, {});
  errands_.add([weak = weak_from_this(), loop = timer_.get_executor(), netns = netns_,
                queries = std::exchange(queries_, {})] {
    const auto start = cpu_time();
    auto reasons = inspect_holders(netns, queries);
    asio::post(loop, [weak, work = cpu_time() - start, reasons = std::move(reasons)] {
      if (const auto inspector = weak.lock()) inspector->finish_batch(reasons, work);
    });
  });
  take_pulse(kFirstPulse);
}

// A batch may be slow for want of a core, or by the VM's doing. Only the first makes a timer late too.
void Inspector::take_pulse(Clock::duration after) {
  pulse_.expires_after(after);
  pulse_.async_wait([weak = weak_from_this(), after](std::error_code cancelled) {
    const auto inspector = weak.lock();
    if (cancelled || !inspector) return;
    inspector->turns_->rota().note_delay(Clock::now() - inspector->pulse_.expiry());
    if (!inspector->under_way_.empty()) inspector->take_pulse(after + after / 2);
  });
}

void Inspector::finish_batch(const std::vector<wire::Reason>& reasons, Clock::duration work) {
  pulse_.cancel();
  allowance_.spend(work);
  auto verdicts = std::exchange(under_way_, {});
  for (size_t i = 0; i < verdicts.size(); ++i) {
    turns_->add([verdict = std::move(verdicts[i]), reason = reasons[i]] { verdict(reason); });
  }
  busy_ = false;
  if (!queries_.empty()) schedule();
}

}  // namespace nearwire::agent
