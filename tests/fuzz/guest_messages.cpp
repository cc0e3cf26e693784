// What the agent accepts from a guest must be safe to use as an index, and must have its descriptors.
#include "agent/local/requests.hpp"
#include "protocol/channel/layout.hpp"
#include "require.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace nearwire;
  for (size_t descriptors = 0; descriptors <= 3; ++descriptors) {
    const agent::Request request = agent::parse_request(std::as_bytes(std::span(data, size)), descriptors);
    if (std::holds_alternative<agent::Malformed>(request)) continue;
    if (std::holds_alternative<agent::Unknown>(request)) continue;  // it has no fields, and is ignored
    const bool carries_two = std::holds_alternative<wire::Hello>(request);
    require(descriptors == (carries_two ? 2 : 0), "a message has the descriptors of its type");
    if (const auto* mapped = std::get_if<wire::Mapped>(&request))
      require(mapped->side < 2, "a side is 0 or 1");
    if (const auto* offer = std::get_if<wire::Offer>(&request))
      require(offer->descriptor >= 0, "a descriptor exists");
    if (const auto* recall = std::get_if<wire::Recall>(&request))
      require(recall->side < 2 && recall->slot < channel::kSlots, "a side and a slot exist");
    if (const auto* widen = std::get_if<wire::Widen>(&request))
      require(widen->side < 2 && widen->slot < channel::kSlots, "a side and a slot exist");
    if (const auto* probe = std::get_if<wire::Probe>(&request))
      require(probe->side < 2 && probe->slot < channel::kSlots, "a side and a slot exist");
  }
  return 0;
}
