// The fleet's decoders on raw bytes, and a node on whatever decodes. The harness holds the key and has the
// node's trust, so that the input reaches the protocol; the same bytes without the key must be rejected.
#include <fuzzer/FuzzedDataProvider.h>

#include "agent/fleet/node.hpp"
#include "require.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace nearwire::fleet;
  static const Secret secret(std::string(Secret::kLeastBytes, 'k'));
  static const Endpoint self = Endpoint::parse("10.2.0.1:7000");
  static const Endpoint peer = Endpoint::parse("10.2.0.2:7000");
  Node node({self, 1}, secret, {peer}, 1);
  Time now = 1000s;
  uint64_t challenge = 0;
  uint64_t counter = 0;
  const auto settle = [&] {
    node.tick(now += kTick);
    for (const Node::Datagram& datagram : node.take_effects(now).datagrams) {
      const auto bytes = secret.open(datagram.bytes);
      const auto message = bytes ? decode(*bytes, now) : std::nullopt;
      require(message && datagram.bytes.size() <= kLargestDatagram, "a node sends what another can read");
      if (message && datagram.to == peer) challenge = message->challenge;
    }
  };

  FuzzedDataProvider input(data, size);
  while (input.remaining_bytes() > 0) {
    settle();
    const std::string bytes = input.ConsumeRandomLengthString(kLargestDatagram);
    const uint64_t rejected = node.counters().rejected;
    node.receive(bytes, peer, now);
    require(node.counters().rejected == rejected + 1, "a datagram without the key is rejected");
    for (const AddressRecord& record : decode_records(bytes, now)) node.learn(record, now);
    std::optional<Message> message = decode(bytes, now);
    if (!message) continue;
    message->from = peer;
    message->to = self;
    message->session |= 1;
    message->counter = ++counter;
    message->response = challenge;
    node.receive(secret.seal(encode(*message, now)), peer, now);
  }
  settle();
  return 0;
}
