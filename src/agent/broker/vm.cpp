#include "agent/broker/vm.hpp"
#include "control/vm_lists.hpp"

namespace nearwire::agent {

Vm::Vm(VmId number, Rota& rota, const Quotas& quotas, const VmRecord& record)
    : id(number),
      spec(record.spec),
      netns_cookie(record.netns_cookie),
      discovered(record.discovered),
      destination(record.destination),
      run(record.run_in_fleet()),
      enrolments(record.enrolments),
      restore_due_ms(record.restore_due_ms),
      founding_memory(std::make_shared<Share>(quotas.memory)),
      growth_memory(std::make_shared<Share>(quotas.memory)),
      descriptors(std::make_shared<Share>(quotas.descriptors)),
      offers(std::make_shared<Share>(quotas.offers)),
      own_descriptors(descriptors),
      turns(std::make_shared<Turns>(rota)) {}

std::set<std::string> Vm::aliases() const {
  std::set<std::string> names;
  for (const control::Enrolment& each : enrolments) {
    if (!each.own_name.empty() && each.own_name != spec.name) names.insert(each.own_name);
  }
  return names;
}

bool Vm::is_among(const std::set<std::string>& names) const {
  if (names.empty()) return false;
  const auto is_listed = [&](const std::string& name) { return control::is_listed(names, name); };
  return is_listed(spec.name) || std::ranges::any_of(aliases(), is_listed);
}

VmRecord Vm::record() const {
  return {spec,       netns_cookie, discovered,    life::has_departed(state), destination, run,
          enrolments, {},           restore_due_ms};
}

std::shared_ptr<Barrier> Vm::seals_under_way() {
  auto barrier = seals.lock();
  if (!barrier) seals = barrier = std::make_shared<Barrier>(turns->rota().loop());
  return barrier;
}

}  // namespace nearwire::agent
