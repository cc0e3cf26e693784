#include "agent/daemon/settings.hpp"

#include <fcntl.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <climits>
#include <functional>
#include <map>
#include <numeric>
#include <regex>
#include <set>
#include <sstream>

#include "base/error.hpp"
#include "base/files.hpp"
#include "sockets/flow.hpp"

namespace nearwire::agent {
namespace {

constexpr size_t kLongestHostAndPort = 260;  // a name in DNS has 253 characters at most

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

std::string lower_case(std::string word) {
  std::ranges::transform(word, word.begin(), [](unsigned char letter) { return std::tolower(letter); });
  return word;
}

std::string trimmed(const std::string& word) {
  const size_t first = word.find_first_not_of(" \t");
  return first == std::string::npos ? "" : word.substr(first, word.find_last_not_of(" \t") + 1 - first);
}

bool truth(const std::string& word) {
  const std::string spelling = lower_case(word);
  if (spelling != "true" && spelling != "false") base::fail("'{}' is none of true, false", word);
  return spelling == "true";
}

std::string log_level(const std::string& word) {
  const Words levels{"debug", "info", "warning", "error"};
  std::string level = lower_case(word) == "warn" ? "warning" : lower_case(word);
  if (std::ranges::count(levels, level) == 0) base::fail("'{}' is none of {}", word, fmt::join(levels, ", "));
  return level;
}

std::string patience(const std::string& word) try {
  const std::string name = lower_case(word);
  return name == "patient" || name == "never" ? name : std::to_string(number(1400, 3'600'000)(word));
} catch (const std::exception& error) {
  base::fail("{}, nor \"never\" or \"patient\"", error.what());
}

std::string text(const std::string& word) {
  return word;
}

// A switch for a name that no VM has does nothing, so what looks like a list or a pattern is refused.
std::string vm_name(const std::string& word) {
  if (word.find(',') != std::string::npos)
    base::fail("'{}' has a comma: give each name its own quotes", word);
  if (word.find_first_of("*?") != std::string::npos)
    base::fail("'{}' is a pattern: give each VM's whole name", word);
  if (word != trimmed(word)) base::fail("'{}' begins or ends with a space", word);
  return word;
}

// An address or a host's name, with a port. Names are looked up by whoever uses the setting.
std::string host_and_port(const std::string& word) {
  static const std::regex named(R"(([\w.-]*[A-Za-z][\w.-]*):(\d+))");
  if (std::smatch parts; word.size() <= kLongestHostAndPort && std::regex_match(word, parts, named)) {
    number(1, UINT16_MAX)(parts[2]);
  } else if (!word.empty()) {
    sockets::Endpoint::parse(word);
  }
  return word;
}

// ":PORT" means every address, as it does for Prometheus's own programs.
std::string listening_place(const std::string& word) {
  const char* any = std::filesystem::exists("/proc/net/if_inet6") ? "[::]" : "0.0.0.0";
  return host_and_port(word.starts_with(':') && word.rfind(':') == 0 ? any + word : word);
}

// A peer with no port has the port of `fleet.listen`.
void complete_peers(Settings& settings) try {
  if (settings.fleet_listen.empty()) return;
  const std::string port = settings.fleet_listen.substr(settings.fleet_listen.rfind(':'));
  for (std::string& peer : settings.fleet_peers) {
    if (!peer.starts_with('[') && std::ranges::count(peer, ':') > 1)
      base::fail("'{}' has several colons: give each peer its own quotes, and an IPv6 address brackets",
                 peer);
    if (peer.ends_with(']') || peer.find(':') == std::string::npos) peer += port;
    host_and_port(peer);
  }
} catch (const std::exception& error) {
  base::fail("fleet.peers: {}", error.what());
}

void assign_restart_seconds(Settings& settings, const Words& words) {
  settings.restart_seconds = number(1, 86400)(words.at(0));
}

void assign_probe_seconds(Settings& settings, const Words& words) {
  settings.probe_seconds = number(0, 86400)(words.at(0));
}

void assign_ports(Settings& settings, const Words& words) {
  std::set<uint16_t> ports;
  for (const std::string& word : words) {
    const std::vector<uint16_t> range = parse_ports(word);
    ports.insert(range.begin(), range.end());
  }
  settings.tcp_ports.assign(ports.begin(), ports.end());
}

int64_t size_or_auto(const std::string& word) {
  return lower_case(word) == "auto" ? Settings::kAutomatic : static_cast<int64_t>(parse_size(word));
}

std::string absolute_path(const std::string& word) {
  if (!word.starts_with('/')) base::fail("'{}' is not an absolute path", word);
  return word;
}

std::string absolute_path_or_none(const std::string& word) {
  return word.empty() ? word : absolute_path(word);
}

const Key& key_named(const std::string& name) {
  static const std::map<std::string, Key> keys{
      {"name", single(&Settings::name, text)},
      {"budget", single(&Settings::budget, size_or_auto)},
      {"cgroup", single(&Settings::cgroup, absolute_path_or_none)},
      {"homes", single(&Settings::homes, truth)},
      {"wide_families", single(&Settings::wide_families, truth)},
      {"probe_seconds", {false, assign_probe_seconds}},
      {"restart_seconds", {false, assign_restart_seconds}},
      {"tcp.vms", list(&Settings::tcp_vms, vm_name)},
      {"tcp.ports", {true, assign_ports}},
      {"tcp.first_exchange", single(&Settings::tcp_first_exchange, truth)},
      {"discovery.enabled", single(&Settings::discovery_enabled, truth)},
      {"discovery.folder", single(&Settings::discovery_folder, absolute_path)},
      {"discovery.tenant", single(&Settings::discovery_tenant, text)},
      {"containers.by_default", single(&Settings::containers_by_default, truth)},
      {"metrics.listen", single(&Settings::metrics_listen, listening_place)},
      {"log.level", single(&Settings::log_level, log_level)},
      {"fleet.listen", single(&Settings::fleet_listen, host_and_port)},
      {"fleet.peers", list(&Settings::fleet_peers, text)},
      {"fleet.partition_ms", single(&Settings::fleet_partition_ms, patience)},
      {"fleet.directory_hosts", single(&Settings::fleet_directory_hosts, number(1, 1'000'000))},
      {"fleet.key_file", single(&Settings::fleet_key_file, absolute_path)},
      {"fleet.second_key_file", single(&Settings::fleet_second_key_file, absolute_path_or_none)},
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
  const std::string content = base::read_file(file);
  if (content.find('\0') != std::string::npos)
    base::fail("{} has null bytes, as UTF-16 does: save it as UTF-8", file);
  try {
    apply_table(settings, toml::parse(content), "", file);
  } catch (const toml::parse_error& error) {
    base::fail("{}:{}: {}", file, error.source().begin.line, error.description());
  }
}

// The value may be written as in the file, or bare, with commas in a list.
Words words_in(const std::string& value, bool is_list) {
  // A bracket may also begin an address, or a host that has its port after it.
  static const std::regex as_in_file(R"(^(["']|\[(?![\da-fA-F.]*:|\d+\.\d+\.|[\w.-]+\]:)))");
  if (std::regex_search(value, as_in_file))
    return words_of(*toml::parse("value = " + value).get("value"), is_list);
  if (!is_list) return {value};
  Words words;
  std::istringstream items(value);
  for (std::string item; std::getline(items, item, ',');) words.push_back(trimmed(item));
  return words;
}

void apply_override(Settings& settings, const std::string& assignment) try {
  const size_t equals = assignment.find('=');
  if (equals == std::string::npos) base::fail("expected KEY=VALUE");
  const Key& key = key_named(trimmed(assignment.substr(0, equals)));
  key.assign(settings, words_in(trimmed(assignment.substr(equals + 1)), key.is_list));
} catch (const std::exception& error) {
  base::fail("{}: {}", assignment, error.what());
}

std::filesystem::path opt_out_file(const std::filesystem::path& state_folder) {
  std::string name = (state_folder / "").lexically_normal().parent_path();
  std::ranges::replace(name, '/', '%');
  return std::filesystem::path("/var/lib/nearwire/opted-out") / name;
}

}  // namespace

uint64_t parse_size(const std::string& text) {
  static const std::map<std::string, double> units{
      {"", 1},       {"b", 1},       {"k", 0x1p10},   {"ki", 0x1p10},  {"kib", 0x1p10},
      {"kb", 1e3},   {"m", 0x1p20},  {"mi", 0x1p20},  {"mib", 0x1p20}, {"mb", 1e6},
      {"g", 0x1p30}, {"gi", 0x1p30}, {"gib", 0x1p30}, {"gb", 1e9}};
  constexpr double kLargest = 0x1p40;
  double amount = -1;
  const char* end =
      std::from_chars(text.data(), text.data() + text.size(), amount, std::chars_format::fixed).ptr;
  const std::string unit = lower_case(end + (*end == ' ' ? 1 : 0));
  if (!units.contains(unit) || !(amount >= 0 && amount * units.at(unit) <= kLargest)) {
    base::fail("'{}' is not a size from 0 to 1024GiB, such as 256MiB", text);
  }
  const auto bytes = static_cast<uint64_t>(amount * units.at(unit));
  // Nobody wants a budget of 256 bytes, and it would silently keep everything on TCP.
  if (unit.empty() && bytes > 0 && bytes < 65536) base::fail("'{0}' needs a unit, as in {0}MiB", text);
  return bytes;
}

std::vector<uint16_t> parse_ports(const std::string& text) {
  const auto port = number(1, UINT16_MAX);
  if (text.find(':') != std::string::npos)
    base::fail("'{}' has a colon: list each port by itself, or write a range as in 8000-8099", text);
  const size_t dash = text.find('-', 1);
  const uint32_t first = port(trimmed(text.substr(0, dash)));
  const uint32_t last = dash == std::string::npos ? first : port(trimmed(text.substr(dash + 1)));
  if (last < first) base::fail("the range '{}' ends before it begins", text);
  std::vector<uint16_t> ports(last + 1 - first);
  std::iota(ports.begin(), ports.end(), first);
  return ports;
}

Settings load_settings(const Invocation& invocation) {
  Settings settings;
  if (!invocation.config_file.empty()) {
    apply_file(settings, invocation.config_file);
  } else if (exists(std::filesystem::symlink_status(kDefaultConfigFile))) {
    apply_file(settings, kDefaultConfigFile);
  }
  for (const auto& assignment : invocation.overrides) apply_override(settings, assignment);
  complete_peers(settings);
  if (settings.name.empty()) {
    std::array<char, HOST_NAME_MAX + 1> name{};
    base::check(gethostname(name.data(), name.size()), "cannot read the host's name");
    settings.name = name.data();
  }
  return settings;
}

Invocation invocation_on_disk(const std::filesystem::path& state_folder) {
  const std::filesystem::path file = state_folder / kInvocationFileName;
  Invocation invocation;
  if (exists(file)) invocation = nlohmann::json::parse(base::read_file(file));
  // An agent in a container may have a file that the machine lacks.
  if (!std::filesystem::exists(invocation.config_file)) invocation.config_file.clear();
  return invocation;
}

Settings settings_on_disk(const std::filesystem::path& state_folder) {
  return load_settings(invocation_on_disk(state_folder));
}

void save_opt_out(const Invocation& invocation, const Settings& settings) {
  const std::filesystem::path file = opt_out_file(invocation.state_folder);
  if (std::error_code absent;
      settings.containers_by_default || (invocation.config_file.empty() && invocation.overrides.empty()))
    return void(remove(file, absent));
  if (exists(file)) return;
  create_directories(file.parent_path());
  fsync(base::open_file(file, O_WRONLY | O_CREAT).get());
  fsync(base::open_file(file.parent_path(), O_RDONLY).get());
}

bool has_saved_opt_out(const std::filesystem::path& state_folder) {
  std::error_code absent;
  return !exists(state_folder / kInvocationFileName) && exists(opt_out_file(state_folder), absent);
}

}  // namespace nearwire::agent
