#include "advice/rules.hpp"

#include <fnmatch.h>
#include <toml++/toml.h>

#include "agent/daemon/settings.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "traffic/services.hpp"

namespace nearwire::advice {
namespace {

constexpr double kUsableShare = 0.8;  // of a host's cores and memory, since a sample misses the peaks
constexpr double kMostVms = 110;      // Kubernetes' default

template <typename... Args>
[[noreturn]] void refuse(const toml::node& node, fmt::format_string<Args...> what, Args&&... args) {
  throw toml::parse_error(fmt::format(what, std::forward<Args>(args)...).c_str(), node.source());
}

double number_in(const toml::node& node, std::string_view key) {
  const auto number = node.is_number() ? node.value<double>() : std::nullopt;
  if (!number || !(*number >= 0 && *number <= 1e6))
    refuse(node, "{} must be a number from 0 to a million", key);
  return *number;
}

uint32_t count_in(const toml::node& node, std::string_view key) {
  if (!node.is_integer()) refuse(node, "{} must be a whole number", key);
  return static_cast<uint32_t>(number_in(node, key));
}

std::string text_in(const toml::node& node, std::string_view key) {
  if (!node.is_string()) refuse(node, "{} must be a text in quotes", key);
  return node.ref<std::string>();
}

double size_in(const toml::node& node) {
  const std::string text = node.is_integer() ? std::to_string(node.ref<int64_t>()) : text_in(node, "memory");
  try {
    return static_cast<double>(agent::parse_size(text));
  } catch (const std::exception& error) {
    refuse(node, "memory: {}", error.what());
  }
}

// Narrows `chosen` to those whose field equals or matches a pattern in the node, which may be a list.
template <typename Item>
void narrow(std::vector<size_t>& chosen, const std::vector<Item>& items, std::string Item::*field,
            const toml::node& node, std::string_view what, Rules& rules) {
  std::vector<const toml::node*> patterns{&node};
  if (node.is_array()) {
    patterns.clear();
    for (const toml::node& each : *node.as_array()) patterns.push_back(&each);
    if (patterns.empty()) refuse(node, "the list is empty");
  }
  std::set<size_t> matched;
  for (const toml::node* each : patterns) {
    const std::string pattern = text_in(*each, "a name");
    bool has_match = false;
    for (const size_t index : chosen) {
      const std::string& value = items[index].*field;
      if (value != pattern && fnmatch(pattern.c_str(), value.c_str(), 0) != 0) continue;
      matched.insert(index);
      has_match = true;
    }
    if (!has_match) {
      rules.unmatched.push_back(fmt::format("{}:{}: no {} matches \"{}\"", *each->source().path,
                                            each->source().begin.line, what, pattern));
    }
  }
  chosen.assign(matched.begin(), matched.end());
}

std::vector<size_t> all_below(size_t count) {
  std::vector<size_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

void apply_to_hosts(const toml::table& rule, const traffic::View& view, Rules& rules) {
  std::vector<size_t> chosen = all_below(view.hosts.size());
  if (rule.contains("name")) narrow(chosen, view.hosts, &traffic::Host::name, rule.at("name"), "host", rules);
  const auto set = [&](double Rules::Host::*field, double value) {
    for (const size_t host : chosen) rules.hosts[host].*field = value;
  };
  for (const auto& [key, node] : rule) {
    if (key == "cores") {
      set(&Rules::Host::cores, number_in(node, key));
    } else if (key == "memory") {
      set(&Rules::Host::memory_bytes, size_in(node));
    } else if (key == "vms") {
      set(&Rules::Host::vms, count_in(node, key));
    } else if (key != "name") {
      refuse(node, "a rule for hosts has no key {}: use name, cores, memory or vms", key.str());
    }
  }
}

void apply_to_vms(const toml::table& rule, traffic::View& view, Rules& rules) {
  static const std::map<std::string_view, std::string traffic::Vm::*> selectors{
      {"name", &traffic::Vm::name}, {"service", &traffic::Vm::service}, {"tenant", &traffic::Vm::tenant}};
  std::vector<size_t> chosen = all_below(view.vms.size());
  for (const auto& [key, field] : selectors) {
    if (rule.contains(key)) narrow(chosen, view.vms, field, rule.at(key), fmt::format("VM's {}", key), rules);
  }
  const auto set = [&](auto field, const auto& value) {
    for (const size_t vm : chosen) rules.vms[vm].*field = value;
  };
  for (const auto& [key, node] : rule) {
    if (key == "cores") {
      set(&Rules::Vm::cores, number_in(node, key));
    } else if (key == "memory") {
      set(&Rules::Vm::memory_bytes, size_in(node));
    } else if (key == "pinned") {
      if (!node.is_boolean()) refuse(node, "pinned must be true or false");
      set(&Rules::Vm::is_pinned, node.ref<bool>());
    } else if (key == "most_on_host") {
      set(&Rules::Vm::most_on_host, count_in(node, key));
    } else if (key == "hosts") {
      set(&Rules::Vm::hosts, rules.lists.size());
      narrow(rules.lists.emplace_back(all_below(view.hosts.size())), view.hosts, &traffic::Host::name, node,
             "host", rules);
    } else if (key == "replicas_of") {
      for (const size_t vm : chosen) view.vms[vm].service = text_in(node, key);
    } else if (!selectors.contains(key)) {
      refuse(node,
             "a rule for VMs has no key {}: use name, service, tenant, cores, memory, pinned, most_on_host, "
             "hosts or replicas_of",
             key.str());
    }
  }
}

// A pod that is no Deployment's or StatefulSet's belongs to its node, or would not be started again.
Rules defaults_for(const traffic::View& view) {
  Rules rules;
  for (const traffic::Host& host : view.hosts)
    rules.hosts.push_back(
        {kUsableShare * host.cores, kUsableShare * static_cast<double>(host.memory_bytes), kMostVms});
  for (const traffic::Vm& vm : view.vms) {
    rules.vms.push_back(
        {vm.usage.cores, static_cast<double>(vm.usage.memory_bytes),
         !vm.is_measured || traffic::workload_of(vm.name).kind == traffic::Workload::Kind::kOtherPod});
  }
  return rules;
}

}  // namespace

Rules read_rules(const std::filesystem::path& file, traffic::View& view) try {
  Rules rules = defaults_for(view);
  if (file.empty()) return rules;
  for (const toml::table document = toml::parse(base::read_file(file), file.native());
       const auto& [key, node] : document) {
    if ((key != "hosts" && key != "vms") || !node.is_array_of_tables())
      refuse(node, "{} is outside a rule, each of which begins with [[hosts]] or [[vms]]", key.str());
    for (const toml::node& rule : *node.as_array())
      key == "hosts" ? apply_to_hosts(*rule.as_table(), view, rules)
                     : apply_to_vms(*rule.as_table(), view, rules);
  }
  return rules;
} catch (const toml::parse_error& error) {
  base::fail("{}:{}: {}", file.native(), error.source().begin.line, error.description());
}

}  // namespace nearwire::advice
