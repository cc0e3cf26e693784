// Prometheus's text format.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>

namespace nearwire::control {

// NAME="VALUE", with the value escaped.
std::string label(const std::string& name, const std::string& value);

// Keeps the samples of each metric together, as the format demands.
class Families {
 public:
  // `name` gets the prefix nearwire_. A counter's ends in _total.
  void add(const std::string& name, const char* help, const std::string& labels, const nlohmann::json& value);
  [[nodiscard]] std::string text() const;

 private:
  std::map<std::string, std::string> texts_;
};

// By the head of an HTTP request.
bool asks_for_metrics(const std::string& head);

// A whole answer to a request for metrics, such as one with the status "200 OK".
std::string http_response(const char* status, const std::string& body,
                          const char* type = "text/plain; version=0.0.4; charset=utf-8");

}  // namespace nearwire::control
