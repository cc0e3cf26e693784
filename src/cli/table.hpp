// Text for people: aligned columns and short sizes.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace nearwire::cli {

using Row = std::vector<std::string>;

// With a question mark for each control character, which could steer a terminal.
std::string printable(std::string text);

// In ASCII, for the same reason, and with a last newline.
std::string json_text(const nlohmann::json& document, int indent = 2);

// `alignment` has '<' or '>' for each column.
std::string table_text(const std::vector<Row>& rows, const std::string& alignment);

// Such as "512 B" or "1.5 MiB".
std::string size_text(double bytes);

// The share of `ring_bytes` in the two, such as "97.2%", or "-" if both are 0.
std::string share_text(double ring_bytes, double tcp_bytes);

}  // namespace nearwire::cli
