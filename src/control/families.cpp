#include "control/families.hpp"

#include <fmt/format.h>

namespace nearwire::control {

using nlohmann::json;

std::string label(const std::string& name, const std::string& value) {
  std::string text = fmt::format("{}=\"", name);
  for (const char letter : value) {
    if (letter == '\\' || letter == '"' || letter == '\n') text += '\\';
    text += letter == '\n' ? 'n' : letter;
  }
  return text + '"';
}

void Families::add(const std::string& name, const char* help, const std::string& labels, const json& value) {
  std::string& text = texts_[name];
  if (text.empty()) {
    text = fmt::format("# HELP nearwire_{0} {1}\n# TYPE nearwire_{0} {2}\n", name, help,
                       name.ends_with("_total") ? "counter" : "gauge");
  }
  const json number = value.is_boolean() ? json(value.get<bool>() ? 1 : 0) : value;
  text += fmt::format("nearwire_{}{{{}}} {}\n", name, labels, number.dump());
}

std::string Families::text() const {
  std::string all;
  for (const auto& [name, text] : texts_) all += text;
  return all;
}

bool asks_for_metrics(const std::string& head) {
  return head.starts_with("GET /metrics ") || head.starts_with("GET /metrics?");
}

std::string http_response(const char* status, const std::string& body, const char* type) {
  return fmt::format("HTTP/1.1 {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{}",
                     status, type, body.size(), body);
}

}  // namespace nearwire::control
