// Runs the parties as coroutines, and tries every schedule that deviates from the default at most N times. By
// default a party runs until it blocks. A deviation is any of: another party runs at a step (which freezes
// this one for as long as the others can go on), a writer spills, a reader goes to the kernel, a send
// buffer fills, a side or the agent is killed. The agent's departure, which seals, recalls and then parts the
// memory, is tried at every step too.
//
//   channel_simulation N...
#include <ucontext.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <span>
#include <utility>

#include "parties.hpp"

namespace nearwire::simulation {
namespace {

struct Scenario {
  const char* name;
  std::array<Flow, 2> flows;  // by the reader's side
  bool event_loops;
  bool tight_pool;
  bool is_drained = false;  // the memory is not parted after the seal, and the agent may be killed
};

constexpr int kAgent = 2;       // in place of a side
constexpr int kFirstAgent = 4;  // among the parties. Its successor comes last
constexpr int kMostSteps = 5000;

struct Party {
  int side = 0;
  std::function<void()> body;
  const std::function<bool()>* awaited = nullptr;
  bool over = true;
  ucontext_t context{};
  std::vector<char> stack = std::vector<char>(size_t{256} * 1024);
};

// Walks the tree of choices depth first. Each run replays a prefix, and then takes the default, which is 0.
class Choices {
 public:
  explicit Choices(int bound) : bound_(bound) {}

  [[nodiscard]] int bound() const { return bound_; }

  int choose(int count) {
    if (next_ == path_.size()) path_.push_back({0, deviations_ < bound_ ? count : 1});
    const int taken = path_[next_++].taken;
    if (taken != 0) ++deviations_;
    return taken;
  }

  bool advance() {
    while (!path_.empty() && ++path_.back().taken == path_.back().count) path_.pop_back();
    next_ = deviations_ = 0;
    return !path_.empty();
  }

  void print() const {
    for (size_t index = 0; index < path_.size(); ++index) {
      if (path_[index].taken != 0) std::printf("  at choice %zu, option %d\n", index, path_[index].taken);
    }
  }

 private:
  struct Choice {
    int taken;
    int count;
  };

  int bound_;
  std::vector<Choice> path_;
  size_t next_ = 0;
  int deviations_ = 0;
};

class Run;
Run* current = nullptr;

class Run {
 public:
  Run(const Scenario& scenario, int bound) : scenario_(scenario), choices_(bound) {
    for (const auto region : regions()) other_memory_.resize(other_memory_.size() + region.size());
  }

  void explore() {
    current = this;
    do {
      run_once();
    } while (choices_.advance());
    std::printf(
        "%-32s %9ld schedules: %ld on both paths, %ld recalled by the agent, %ld with a kill, %ld thawed, "
        "%ld taken over\n",
        scenario_.name, schedules_, on_both_paths_, recalled_by_agent_, with_a_kill_, thawed_, taken_over_);
    if (on_both_paths_ == 0 || recalled_by_agent_ == 0 || with_a_kill_ == 0 ||
        (scenario_.is_drained && (thawed_ == 0 || (taken_over_ == 0 && choices_.bound() > 2))))
      fail("the scenario proves too little");
  }

  bool deviate() { return choices_.choose(2) == 1; }

  void step() {
    if (running_ == nullptr) return;
    if (++steps_ > kMostSteps) fail("livelock");
    const bool may_kill = running_->side == kAgent ? scenario_.is_drained && !has_successor_ : !disturbed_;
    const std::vector<Party*> others = runnable();
    const int choice = choices_.choose(static_cast<int>(1 + others.size()) + (may_kill ? 1 : 0));
    if (choice == 0) return;
    if (static_cast<size_t>(choice) <= others.size()) {
      frozen_ = running_;
      return switch_to(others[choice - 1]);
    }
    running_->side == kAgent ? replace_agent() : kill(running_->side);
    yield();
  }

  void block_until(const std::function<bool()>& done) {
    if (done()) return;
    running_->awaited = &done;
    yield();
  }

  [[noreturn]] void fail(const char* what) const {
    std::printf("FAILED: %s\nin '%s', schedule %ld:\n", what, scenario_.name, schedules_);
    choices_.print();
    std::fflush(stdout);
    std::_Exit(1);
  }

 private:
  // All that the parties touch.
  std::array<std::span<std::byte>, 2> regions() {
    auto* const start = reinterpret_cast<std::byte*>(channel_.get());
    return {{{start, reinterpret_cast<std::byte*>(&channel_->slots[1])},
             {reinterpret_cast<std::byte*>(channel_->pool), size_t{16} * channel::kChunkBytes}}};
  }

  void run_once() {
    for (const auto region : regions()) std::memset(region.data(), 0, region.size());
    world_ = std::make_unique<World>(*channel_, scenario_.event_loops, scenario_.tight_pool);
    steps_ = 0;
    frozen_ = nullptr;
    parted_ = disturbed_ = killed_ = has_successor_ = false;
    for (const int side : {0, 1}) {
      const Flow& flow = scenario_.flows.at(side);
      if (flow.writes.empty()) continue;
      world_->expect(side, flow);
      if (scenario_.is_drained) world_->warm_up(side);
      start(parties_.at(2 * side), side, [this, side, &flow] { world_->read(side, flow); });
      start(parties_.at(2 * side + 1), 1 - side, [this, side, &flow] { world_->write(side, flow); });
    }
    start(parties_[kFirstAgent], kAgent, [this] { agent(); });
    parties_.back().over = true;
    switch_to(runnable().front());
    for (const Party& party : parties_) {
      if (!party.over && party.side != kAgent) fail("deadlock: a wake-up was lost");
    }
    ++schedules_;
    const Direction& direction = world_->direction(0);
    if (direction.recalled_by_agent > 0) ++recalled_by_agent_;
    if (direction.was_thawed) ++thawed_;
    if (direction.was_taken_over && has_successor_) ++taken_over_;
    if (!killed_ && direction.ring_read + direction.recalled != direction.ring_bytes)
      fail("a ring's bytes were not each read once");
    if (direction.ring_bytes > 0 && direction.tcp_end > 0) ++on_both_paths_;
  }

  void agent() {
    if (!killed_ && !scenario_.tight_pool && deviate()) return world_->reclaim_and_grant_again();
    if (!killed_ && scenario_.is_drained && deviate()) return world_->kill_sealer(0);
    world_->seal_recall_and_wake();
    if (!killed_ && !scenario_.is_drained) part_memory();
  }

  void replace_agent() {
    has_successor_ = running_->over = true;
    world_->close_for_dead_agent();
    start(parties_.back(), kAgent, [this] { world_->seal_recall_and_wake(); });
  }

  void part_memory() {
    step();
    std::byte* copy = other_memory_.data();
    for (const auto region : regions()) copy = std::copy(region.begin(), region.end(), copy);
    world_->part();
    parted_ = true;
    memory_of_ = 0;
  }

  void kill(int side) {
    disturbed_ = killed_ = true;
    ++with_a_kill_;
    for (Party& party : parties_) party.over = party.over || party.side == side;
    world_->close_for_dead(side);
  }

  void start(Party& party, int side, std::function<void()> body) {
    party.side = side;
    party.body = std::move(body);
    party.over = false;
    party.awaited = nullptr;
    if (party.context.uc_stack.ss_sp == nullptr) getcontext(&party.context);
    party.context.uc_stack = {party.stack.data(), 0, party.stack.size()};
    makecontext(
        &party.context, [] { current->run_body(); }, 0);
  }

  void run_body() {
    running_->body();
    running_->over = true;
    yield();
  }

  std::vector<Party*> runnable() {
    std::vector<Party*> found;
    for (Party& party : parties_) {
      if (&party != running_ && !party.over && (party.awaited == nullptr || (*party.awaited)()))
        found.push_back(&party);
    }
    std::stable_partition(found.begin(), found.end(), [&](const Party* party) { return party != frozen_; });
    return found;
  }

  // The running party cannot go on. The agent acts only by choice or after a death: it must not be what ends
  // a deadlock.
  void yield() {
    std::vector<Party*> others = runnable();
    if (!disturbed_) std::erase(others, &parties_[kFirstAgent]);
    switch_to(others.empty() ? nullptr : others.at(choices_.choose(static_cast<int>(others.size()))));
  }

  // Once parted, each side has its own memory at the one address.
  void switch_to(Party* next) {
    if (next != nullptr) {
      next->awaited = nullptr;
      disturbed_ = disturbed_ || next->side == kAgent;
      if (parted_ && next->side != kAgent && std::exchange(memory_of_, next->side) != next->side) {
        std::byte* copy = other_memory_.data();
        for (const auto region : regions()) copy = std::swap_ranges(region.begin(), region.end(), copy);
      }
    }
    Party* const previous = std::exchange(running_, next);
    swapcontext(previous != nullptr ? &previous->context : &outside_,
                next != nullptr ? &next->context : &outside_);
  }

  const Scenario& scenario_;
  Choices choices_;
  std::unique_ptr<channel::Channel> channel_ = std::make_unique<channel::Channel>();
  std::vector<std::byte> other_memory_;
  std::unique_ptr<World> world_;
  std::array<Party, kFirstAgent + 2> parties_;
  Party* running_ = nullptr;
  Party* frozen_ = nullptr;  // the last to be interrupted: by default it runs only when no other can
  ucontext_t outside_{};

  int steps_ = 0;
  bool disturbed_ = false;  // the agent has begun, or is needed
  bool killed_ = false;
  bool has_successor_ = false;
  bool parted_ = false;
  int memory_of_ = 0;

  long schedules_ = 0;
  long on_both_paths_ = 0;
  long recalled_by_agent_ = 0;
  long thawed_ = 0;
  long taken_over_ = 0;
  long with_a_kill_ = 0;
};

}  // namespace

bool deviate() {
  return current->deviate();
}

void block_until(const std::function<bool()>& done) {
  current->block_until(done);
}

void fail(const char* what) {
  current->fail(what);
}

}  // namespace nearwire::simulation

void nearwire::channel::step() {
  simulation::current->step();
}

int main(int argc, char** argv) {
  using namespace nearwire::simulation;
  if (argc < 2) return std::fputs("usage: channel_simulation N...\n", stderr), 2;
  const Flow in_step{{3, 5, 2}, 100, 0};
  const Flow streaming{{4, 510, 3, 6}, 400, 1000};
  const Flow brief{{3, 510}, 1000, 1000};
  const std::vector<Scenario> scenarios{{"both ways, tight pool", {brief, brief}, false, true},
                                        {"stream, with a drain", {streaming, {}}, false, true, true},
                                        {"requests, blocking", {in_step, {}}, false, false},
                                        {"requests, event loop", {in_step, {}}, true, false},
                                        {"stream, blocking", {streaming, {}}, false, false},
                                        {"stream, event loop, tight pool", {streaming, {}}, true, true}};
  for (const char* bound : std::span(argv + 1, argc - 1)) {
    for (const Scenario& scenario : scenarios)
      Run(scenario, static_cast<int>(std::strtol(bound, nullptr, 10))).explore();
  }
}
