#include "agent/local/requests.hpp"

#include <array>
#include <cerrno>
#include <cstring>

#include "base/passing.hpp"
#include "protocol/channel/layout.hpp"
#include "sockets/flow.hpp"

namespace nearwire::agent {
namespace {

constexpr size_t kMostDescriptors = 2;  // in any request

bool is_valid(const wire::Hello& hello) {
  return hello.wire_version == wire::kVersion && hello.layout_version == channel::kLayoutVersion;
}

bool is_valid(const wire::Offer& offer) {
  return offer.descriptor >= 0 && offer.lane != wire::Offer::kLaneOfClaims &&
         sockets::Endpoint::from(offer.local).address.family() ==
             sockets::Endpoint::from(offer.remote).address.family();
}

bool is_valid(const wire::Mapped& mapped) {
  return mapped.side < 2 && mapped.desk < channel::kDesks;
}

bool is_valid(const wire::Grow& /*grow*/) {
  return true;
}

bool is_valid(const wire::Recall& recall) {
  return recall.side < 2 && recall.slot < channel::kSlots;
}

bool is_valid(const wire::RecallSocket& /*recall*/) {
  return true;
}

bool is_valid(const wire::Widen& widen) {
  return widen.side < 2 && widen.slot < channel::kSlots;
}

bool is_valid(const wire::Probe& probe) {
  return probe.side < 2 && probe.slot < channel::kSlots;
}

bool is_valid(const wire::Meet& meet) {
  return meet.name != 0;
}

bool is_valid(const wire::Challenge& /*challenge*/) {
  return true;
}

template <typename Message>
Request parse_as(std::span<const std::byte> bytes, bool descriptors_match) {
  Message message{};
  if (bytes.size() < sizeof message || !descriptors_match) return Malformed{};
  std::memcpy(&message, bytes.data(), sizeof message);
  return is_valid(message) ? Request(message) : Malformed{};
}

}  // namespace

Request parse_request(std::span<const std::byte> bytes, size_t descriptors) {
  wire::Type type{};
  if (bytes.size() < sizeof type) return Malformed{};
  std::memcpy(&type, bytes.data(), sizeof type);
  switch (type) {
    case wire::Type::kHello:
      return parse_as<wire::Hello>(bytes, descriptors == 2);
    case wire::Type::kOffer:
      return parse_as<wire::Offer>(bytes, descriptors == 0);
    case wire::Type::kMapped:
      return parse_as<wire::Mapped>(bytes, descriptors == 0);
    case wire::Type::kGrow:
      return parse_as<wire::Grow>(bytes, descriptors == 0);
    case wire::Type::kRecall:
      return parse_as<wire::Recall>(bytes, descriptors == 0);
    case wire::Type::kRecallSocket:
      return parse_as<wire::RecallSocket>(bytes, descriptors == 0);
    case wire::Type::kWiden:
      return parse_as<wire::Widen>(bytes, descriptors == 0);
    case wire::Type::kProbe:
      return parse_as<wire::Probe>(bytes, descriptors == 0);
    case wire::Type::kMeet:
      return parse_as<wire::Meet>(bytes, descriptors == 0);
    case wire::Type::kChallenge:
      return parse_as<wire::Challenge>(bytes, descriptors == 0);
    default:
      return Unknown{};
  }
}

Request receive_request(int socket, std::vector<base::Descriptor>& descriptors) {
  std::array<std::byte, sizeof(Request)> buffer;  // what does not fit is of a later release
  const auto receive = [&] { return base::receive_untrusted(socket, buffer, descriptors, kMostDescriptors); };
  ssize_t size = receive();
  // A guest that has ended without reading the answer to its challenge leaves this before its messages.
  if (size < 0 && errno == ECONNRESET) size = receive();
  if (size < 0 && errno == EAGAIN) return Nothing{};
  if (size < 0 && errno == ETOOMANYREFS) return Malformed{};
  if (size <= 0) return Ended{};
  return parse_request(std::span(buffer).first(size), descriptors.size());
}

}  // namespace nearwire::agent
