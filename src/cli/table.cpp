#include "cli/table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace nearwire::cli {

std::string printable(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char letter) { return std::iscntrl(letter) != 0; }, '?');
  // U+0080 to U+009F are controls too.
  for (size_t at = 0; at + 1 < text.size(); ++at) {
    if (text[at] == '\xc2' && (text[at + 1] & 0xe0) == 0x80) text.replace(at, 2, "?");
  }
  return text;
}

std::string json_text(const nlohmann::json& document, int indent) {
  return document.dump(indent, ' ', true, nlohmann::json::error_handler_t::replace) + '\n';
}

std::string table_text(const std::vector<Row>& rows, const std::string& alignment) {
  std::vector<size_t> widths(alignment.size());
  for (const Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  std::string text;
  for (const Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      const std::string cell = printable(row[column]);
      text += alignment[column] == '<' ? fmt::format("{:<{}}  ", cell, widths[column])
                                       : fmt::format("{:>{}}  ", cell, widths[column]);
    }
    text.resize(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

std::string size_text(double bytes) {
  constexpr std::array kUnits{"B", "KiB", "MiB", "GiB", "TiB", "PiB"};
  size_t unit = 0;
  for (; bytes >= 1024 && unit + 1 < kUnits.size(); ++unit) bytes /= 1024;
  return fmt::format("{:.{}f} {}", bytes, unit == 0 ? 0 : 1, kUnits[unit]);
}

std::string share_text(double ring_bytes, double tcp_bytes) {
  return ring_bytes + tcp_bytes > 0 ? fmt::format("{:.1f}%", 100 * ring_bytes / (ring_bytes + tcp_bytes))
                                    : "-";
}

}  // namespace nearwire::cli
