#include "agent/local/site.hpp"

#include "backstop/backstop.hpp"

namespace nearwire::agent {
namespace {

// One slow socket must not hold up the errands that concern the others.
constexpr size_t kMostErrandThreads = 16;

}  // namespace

Site::Site(Rota& rota, to_local::AddVm vm)
    : id(vm.vm),
      name(std::move(vm.name)),
      netns(std::move(vm.netns)),
      network(std::make_shared<Network>(netns)),
      descriptors(std::move(vm.descriptors)),
      offers(std::move(vm.offers)),
      turns(std::make_shared<Turns>(rota)),
      errands(rota.loop(), kMostErrandThreads),
      closings(rota.loop()),
      namings(rota.loop()) {
  backstop::open_account(netns->cookie);
}

void Site::discard(std::vector<base::Descriptor> foreign) {
  if (foreign.empty()) return;
  Claim claim(descriptors, std::ssize(foreign));
  closings.add([foreign = std::move(foreign), claim = std::move(claim)]() mutable { foreign.clear(); });
}

void Site::discard(base::Descriptor foreign) {
  std::vector<base::Descriptor> list;
  if (foreign) list.push_back(std::move(foreign));
  discard(std::move(list));
}

}  // namespace nearwire::agent
