#include "agent/daemon/settings.hpp"

#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <climits>
#include <functional>
#include <map>
#include <sstream>

#include "base/error.hpp"
#include "base/files.hpp"
#include "sockets/flow.hpp"

namespace nearwire::agent {
namespace {

// A setting's value, from the file or the command line: one word, or a list of them.
using Words = std::vector<std::string>;

struct Key {
  bool is_list;
  std::function<void(Settings&, const Words&)> assign;
};

template <typename T, typename Parse>
Key single(T Settings::*field, Parse parse) {
  return {false, [=](Settings& settings, const Words& words) { settings.*field = parse(words.at(0)); }};
}

template <typename T, typename Parse>
Key list(std::vector<T> Settings::*field, Parse parse) {
  return {true, [=](Settings& settings, const Words& words) {
            (settings.*field).clear();
            for (const auto& word : words) (settings.*field).push_back(parse(word));
          }};
}

auto number(uint32_t least, uint32_t most) {
  return [=](const std::string& word) {
    uint32_t value = 0;
    const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), value);
    if (error != std::errc{} || end != word.data() + word.size() || value < least || value > most) {
      base::fail("'{}' is not a whole number from {} to {}", word, least, most);
    }
    return value;
  };
}

auto one_of(const Words& choices) {
  return [=](const std::string& word) {
    if (std::ranges::count(choices, word) == 0)
      base::fail("'{}' is none of {}", word, fmt::join(choices, ", "));
    return word;
  };
}

bool truth(const std::string& word) {
  return one_of({"true", "false"})(word) == "true";
}

std::string text(const std::string& word) {
  return word;
}

std::string endpoint(const std::string& word) {
  if (!word.empty()) sockets::Endpoint::parse(word);
  return word;
}

std::string absolute_path(const std::string& word) {
  if (!word.starts_with('/')) base::fail("'{}' is not an absolute path", word);
  return word;
}

const Key& key_named(const std::string& name) {
  static const std::map<std::string, Key> keys{
      {"name", single(&Settings::name, text)},
      {"budget", single(&Settings::budget, parse_size)},
      {"probe_seconds", single(&Settings::probe_seconds, number(0, 86400))},
      {"tcp.vms", list(&Settings::tcp_vms, text)},
      {"tcp.ports", list(&Settings::tcp_ports, number(1, 65535))},
      {"discovery.enabled", single(&Settings::discovery_enabled, truth)},
      {"discovery.folder", single(&Settings::discovery_folder, absolute_path)},
      {"discovery.tenant", single(&Settings::discovery_tenant, text)},
      {"metrics.listen", single(&Settings::metrics_listen, endpoint)},
      {"log.level", single(&Settings::log_level, one_of({"debug", "info", "warning", "error"}))},
      {"fleet.listen", single(&Settings::fleet_listen, endpoint)},
      {"fleet.peers", list(&Settings::fleet_peers, endpoint)},
      {"fleet.key_file", single(&Settings::fleet_key_file, absolute_path)},
  };
  if (const auto found = keys.find(name); found != keys.end()) return found->second;
  Words names;
  for (const auto& entry : keys) names.push_back(entry.first);
  base::fail("no such setting; there are {}", fmt::join(names, ", "));
}

std::string word_of(const toml::node& node) {
  if (const auto* string = node.as_string()) return string->get();
  if (const auto* integer = node.as_integer()) return std::to_string(integer->get());
  if (const auto* boolean = node.as_boolean()) return boolean->get() ? "true" : "false";
  base::fail("expected a string, a whole number, true or false");
}

Words words_of(const toml::node& node, bool is_list) {
  if (!is_list) return {word_of(node)};
  if (!node.is_array()) base::fail("expected a list, in square brackets");
  Words words;
  for (const toml::node& item : *node.as_array()) words.push_back(word_of(item));
  return words;
}

void apply_table(Settings& settings, const toml::table& table, const std::string& prefix,
                 const std::string& file) {
  for (const auto& [short_name, node] : table) {
    const std::string name = prefix + std::string(short_name.str());
    if (node.is_table()) {
      apply_table(settings, *node.as_table(), name + ".", file);
      continue;
    }
    try {
      const Key& key = key_named(name);
      key.assign(settings, words_of(node, key.is_list));
    } catch (const std::exception& error) {
      base::fail("{}:{}: {}: {}", file, node.source().begin.line, name, error.what());
    }
  }
}

void apply_file(Settings& settings, const std::string& file) {
  try {
    apply_table(settings, toml::parse(base::read_file(file)), "", file);
  } catch (const toml::parse_error& error) {
    base::fail("{}:{}: {}", file, error.source().begin.line, error.description());
  }
}

void apply_override(Settings& settings, const std::string& assignment) try {
  const size_t equals = assignment.find('=');
  if (equals == std::string::npos) base::fail("expected KEY=VALUE");
  const Key& key = key_named(assignment.substr(0, equals));
  Words words;
  if (key.is_list) {
    std::istringstream items(assignment.substr(equals + 1));
    for (std::string item; std::getline(items, item, ',');) words.push_back(item);
  } else {
    words.push_back(assignment.substr(equals + 1));
  }
  key.assign(settings, words);
} catch (const std::exception& error) {
  base::fail("{}: {}", assignment, error.what());
}

}  // namespace

uint64_t parse_size(const std::string& text) {
  static const std::map<std::string, double> units{
      {"", 1},         {"b", 1},    {"k", 0x1p10}, {"kib", 0x1p10}, {"kb", 1e3}, {"m", 0x1p20},
      {"mib", 0x1p20}, {"mb", 1e6}, {"g", 0x1p30}, {"gib", 0x1p30}, {"gb", 1e9}};
  constexpr double kLargest = 0x1p40;
  double amount = -1;
  const char* end =
      std::from_chars(text.data(), text.data() + text.size(), amount, std::chars_format::fixed).ptr;
  std::string unit(end + (*end == ' ' ? 1 : 0));
  std::ranges::transform(unit, unit.begin(), [](unsigned char letter) { return std::tolower(letter); });
  if (!units.contains(unit) || !(amount >= 0 && amount * units.at(unit) <= kLargest)) {
    base::fail("'{}' is not a size from 0 to 1024GiB, such as 256MiB", text);
  }
  const auto bytes = static_cast<uint64_t>(amount * units.at(unit));
  // Nobody wants a budget of 256 bytes, and it would silently keep everything on TCP.
  if (unit.empty() && bytes > 0 && bytes < 65536) base::fail("'{0}' needs a unit, as in {0}MiB", text);
  return bytes;
}

Settings load_settings(const Invocation& invocation) {
  Settings settings;
  if (!invocation.config_file.empty()) {
    apply_file(settings, invocation.config_file);
  } else if (std::filesystem::exists(kDefaultConfigFile)) {
    apply_file(settings, kDefaultConfigFile);
  }
  for (const auto& assignment : invocation.overrides) apply_override(settings, assignment);
  if (settings.name.empty()) {
    std::array<char, HOST_NAME_MAX + 1> name{};
    base::check(gethostname(name.data(), name.size()), "cannot read the host's name");
    settings.name = name.data();
  }
  return settings;
}

}  // namespace nearwire::agent
