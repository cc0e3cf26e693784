#include "sockets/references.hpp"

#include <references.skel.h>

#include "sockets/lookup.hpp"

namespace nearwire::sockets {

using ReferencesLookup = Lookup<references_bpf, ReferencesPacket>;

int counting_refusal() {
  return ReferencesLookup::get().refusal();
}

bool has_only(const wire::References& references, const Flow& flow, uint32_t interface) {
  const ReferencesPacket found = ReferencesLookup::get().ask(flow, interface);
  return found.descriptors == references.descriptors && found.registrations == references.registrations;
}

}  // namespace nearwire::sockets
