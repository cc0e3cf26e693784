#include "agent/daemon/forgotten_vms.hpp"

#include "agent/common/netns.hpp"
#include "agent/local/orphans.hpp"
#include "base/log.hpp"

namespace nearwire::agent {
namespace {

void seal_vm(const VmRecord& vm, ProcessListing& listing, const LeaseSigner& signer,
             const Errands& closings) try {
  const std::optional<Netns> netns = Netns::reopen(vm.spec.netns, vm.netns_cookie);
  if (vm.departed || !netns) return;
  listing.update();
  Survey all = survey(Residents(netns->inode, listing), 0, closings);
  Survey found;
  for (FoundGuest& guest : all.guests) {
    std::erase_if(guest.channels, [&](const FoundChannel& each) { return each.name.signer != signer.id(); });
    if (!guest.channels.empty()) found.guests.push_back(std::move(guest));
  }
  seal_orphans(found, {}, signer);
  invite(found);
} catch (const std::runtime_error& error) {
  log::warning("vm_not_restored", {{"vm", vm.spec.name}, {"error", error.what()}});
}

}  // namespace

void seal_forgotten_vms(const Records& forgotten, const Errands& closings) {
  if (forgotten.vms.empty() || forgotten.lease_key.empty()) return;
  // After that the VMs may be added again, and get new channels.
  const auto deadline = Clock::now() + std::chrono::seconds(3);
  const auto sealed = base::JobQueue().start([=] {
    const LeaseSigner signer(forgotten.lease_key);
    ProcessListing listing;
    for (const VmRecord& vm : forgotten.vms) {
      if (Clock::now() < deadline) seal_vm(vm, listing, signer, closings);
    }
  });
  sealed.wait_until(deadline);
}

}  // namespace nearwire::agent
