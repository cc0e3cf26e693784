// The tables and sentences that a terminal and the HTML report both show.
#pragma once

#include "advice/advice.hpp"
#include "cli/table.hpp"
#include "traffic/services.hpp"

namespace nearwire::cli {

struct Table {
  std::vector<Row> rows;  // with the headings first
  std::string alignment;
  size_t left_out = 0;

  // With a line that says how many rows are left out.
  [[nodiscard]] std::string text() const;
};

Table table_of_pairs(const traffic::Summary& summary, size_t most);
Table table_of_services(const traffic::Summary& summary, size_t most);
Table table_of_moves(const advice::Advice& advice, size_t most);
// For the list of traffic::MessagesByService.
Table table_of_messages(const nlohmann::json& services, const std::string& heading);

std::string sentence_on(const traffic::View& view, const traffic::Summary& summary);
std::string sentence_on(const advice::Advice& advice);
std::string sentence_on(const advice::Setting& setting);

}  // namespace nearwire::cli
