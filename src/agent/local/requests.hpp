// The one place where bytes from a guest become messages.
#pragma once

#include <cstddef>
#include <span>
#include <variant>
#include <vector>

#include "base/descriptor.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::agent {

struct Malformed {};
struct Ended {};    // the guest has closed the socket
struct Unknown {};  // of a type that a later release has added
struct Nothing {};  // no message has come yet

using Request =
    std::variant<Malformed, Ended, Unknown, Nothing, wire::Hello, wire::Offer, wire::Mapped, wire::Grow,
                 wire::Recall, wire::RecallSocket, wire::Challenge, wire::Widen, wire::Probe, wire::Meet>;

// A message, if it is long enough and its versions, ranges and number of descriptors are all right. Otherwise
// Malformed, or Unknown.
Request parse_request(std::span<const std::byte> bytes, size_t descriptors);

// Takes the next message from a guest's socket without waiting, and appends its descriptors. Nothing
// more may be read after a Malformed one.
Request receive_request(int socket, std::vector<base::Descriptor>& descriptors);

}  // namespace nearwire::agent
