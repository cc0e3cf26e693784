// What the asker says and must hear, for each protocol.
#pragma once

#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "bench/asker/options.hpp"

namespace nearwire::bench {

struct Exchange {
  std::string_view request;
  std::string_view reply;  // in HTTP, the body
};

class Script {
 public:
  explicit Script(const AskerOptions& options);
  Script(const Script&) = delete;
  Script& operator=(const Script&) = delete;

  // Both ends of an echo connection choose by its port and its count of exchanges, so they agree.
  const Exchange& exchange(uint16_t port, uint64_t count) const;

  // To be made once, first: they store the values.
  const std::vector<Exchange>& preparation() const { return preparation_; }
  // All the values are parts of this.
  std::string_view payload() const { return payload_; }

  // Writes the files that a web server must serve from `folder`.
  void write_site(const std::string& folder) const;

 private:
  void add_service_calls(const AskerOptions& options);
  std::string_view keep(std::string text);

  std::string payload_;
  std::deque<std::string> texts_;
  std::vector<Exchange> preparation_;
  std::vector<Exchange> exchanges_;
};

}  // namespace nearwire::bench
