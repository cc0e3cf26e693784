#include "bench/mover.hpp"

#include "control/client.hpp"
#include "larkspur/random.hpp"

namespace nearwire::bench {
namespace {

constexpr Seconds kReturnWindow{0.01};
constexpr Seconds kLongestReturn{5};

}  // namespace

Figures figures_of(const std::vector<lab::MigrationReport>& reports) {
  Figures figures = Figures::object();
  if (reports.empty()) return figures;
  figures["migrations"] = reports.size();
  using Report = lab::MigrationReport;
  for (const auto& [name, field] : {std::pair{"pause", &Report::pause_ms},
                                    {"nearwire_pause", &Report::nearwire_ms},
                                    {"copy_pause", &Report::copy_ms},
                                    {"seal", &Report::depart_ms}}) {
    std::vector<double> values(reports.size());
    std::ranges::transform(reports, values.begin(), field);
    summarise(figures, name, values);
  }
  return figures;
}

Mover::Mover(const Rig& rig, Moves moves)
    : rig_(rig), moves_(std::move(moves)), done_(std::async(std::launch::async, [this] { run(); })) {}

Figures Mover::finish() {
  stop_ = true;
  done_.get();
  Figures figures = figures_of(reports_);
  summarise(figures, "back_on_rings", returns_ms_);
  return figures;
}

void Mover::run() {
  larkspur::Random random(moves_.seed);
  const int hosts = rig_.lab().plan().hosts;
  while (moves_.per_minute > 0 && !stop_) {
    const lab::Vm vm = moves_.vms[random.below(moves_.vms.size())];
    const lab::Host home = rig_.lab().host_of(vm);
    move(vm, {(home.number + 1 + static_cast<int>(random.below(hosts - 1))) % hosts});
    wait_for_turn();
    move(vm, home);
    if (moves_.time_returns && rig_.uses(Carrier::kNearwire) && !stop_) time_return(vm, home);
    wait_for_turn();
  }
}

void Mover::move(lab::Vm vm, lab::Host to) {
  reports_.push_back(rig_.migrate(vm, to));
}

void Mover::wait_for_turn() {
  next_ += Seconds(60 / moves_.per_minute);
  pause_until(next_, stop_);
}

void Mover::time_return(lab::Vm vm, lab::Host host) {
  const auto start = Clock::now();
  const control::Client agent(rig_.lab().agent_folder(host));
  const auto carried = [&] {
    const nlohmann::json vms = agent.status().at("vm_totals");
    return vms.contains(vm.name()) ? Carried::from(vms[vm.name()]) : Carried{};
  };
  Carried before;
  Carried after = carried();
  do {
    pause_for(kReturnWindow);
    before = std::exchange(after, carried());
    if (stop_) return;
  } while (after.ring_share_since(before) < 0.9 && Clock::now() - start < kLongestReturn);
  returns_ms_.push_back(Seconds(Clock::now() - start).count() * 1000);
}

}  // namespace nearwire::bench
