#include "traffic/view.hpp"

#include <unordered_map>

#include "base/error.hpp"
#include "base/files.hpp"
#include "traffic/services.hpp"

namespace nearwire::traffic {
namespace {

using nlohmann::json;

constexpr int kVersion = 1;

// The positions of things in their list.
class Index {
 public:
  explicit Index(const char* kind) : kind_(kind) {}

  void add(const std::string& name) {
    if (!positions_.emplace(name, positions_.size()).second) base::fail("two {}s are named {}", kind_, name);
  }
  [[nodiscard]] size_t at(const std::string& name) const {
    const auto found = positions_.find(name);
    if (found == positions_.end()) base::fail("no {} is named {}", kind_, name);
    return found->second;
  }

 private:
  const char* kind_;
  std::unordered_map<std::string, size_t> positions_;
};

double amount(const json& entry, const char* key, double most = 1e18) {
  const auto found = entry.find(key);
  if (found == entry.end()) return 0;
  if (!found->is_number() || *found < 0 || *found > most)
    base::fail("{} must be a number from 0 to {}, not {}", key, most, found->dump());
  return *found;
}

double required_amount(const json& entry, const char* key) {
  if (!entry.contains(key)) base::fail("{} is missing", key);
  return amount(entry, key);
}

std::string text(const json& entry, const char* key, const std::optional<std::string>& otherwise = {}) {
  const auto found = entry.find(key);
  if (found == entry.end() && otherwise) return *otherwise;
  if (found == entry.end()) base::fail("{} is missing", key);
  if (!found->is_string()) base::fail("{} must be a string, not {}", key, found->dump());
  return *found;
}

void read_each(const json& document, const char* key, const std::function<void(const json&)>& read) {
  if (!document.contains(key) || !document[key].is_array()) base::fail("it has no list named {}", key);
  size_t position = 0;
  try {
    for (const json& entry : document[key]) read(entry), ++position;
  } catch (const std::exception& error) {
    base::fail("{}[{}]: {}", key, position, error.what());
  }
}

View view_in(const json& document) {
  if (document.contains("version") && document["version"] != kVersion)
    base::fail("it is of version {}, and this release reads version {}", document["version"].dump(),
               kVersion);
  View view;
  Index hosts("host");
  Index vms("VM");
  read_each(document, "hosts", [&](const json& entry) {
    view.hosts.push_back({text(entry, "name"), required_amount(entry, "cores"),
                          static_cast<uint64_t>(required_amount(entry, "memory_bytes"))});
    hosts.add(view.hosts.back().name);
  });
  read_each(document, "vms", [&](const json& entry) {
    const std::string name = text(entry, "name");
    const json usage = entry.value("usage", json::object());
    for (const char* key : {"cores", "kernel_cores", "memory_bytes", "threads"}) amount(usage, key);
    view.vms.push_back({name, hosts.at(text(entry, "host")), text(entry, "tenant", ""),
                        entry.contains("service") ? text(entry, "service") : workload_of(name).service, usage,
                        entry.value("measured", true)});
    vms.add(name);
  });
  read_each(document, "flows", [&](const json& entry) {
    const auto party = [&](const char* key, const char* address) {
      return entry.contains(address) ? Party{.address = text(entry, address)}
                                     : Party{vms.at(text(entry, key))};
    };
    view.flows.push_back({party("client", "client_address"),
                          party("server", "server_address"),
                          static_cast<uint16_t>(amount(entry, "port", UINT16_MAX)),
                          text(entry, "reason_code", ""),
                          {amount(entry, "bytes_per_second"), required_amount(entry, "messages_per_second")},
                          amount(entry, "connections_per_second")});
  });
  if (document.contains("silent_hosts"))
    read_each(document, "silent_hosts", [&](const json& entry) { view.silent_hosts.push_back(entry); });
  return view;
}

}  // namespace

json json_of(const Flow& flow, const std::string& client, const std::string& server) {
  json entry = json::object();
  entry["client"] = client;
  entry["server"] = server;
  entry["port"] = flow.port;
  entry["path"] = flow.reason.empty() ? "shm" : "tcp";
  entry["reason_code"] = flow.reason;
  entry["messages_per_second"] = flow.per_second.messages;
  entry["bytes_per_second"] = flow.per_second.bytes;
  entry["connections_per_second"] = flow.connections_per_second;
  return entry;
}

json json_of(const View& view) {
  json document{{"version", kVersion},
                {"silent_hosts", view.silent_hosts},
                {"hosts", json::array()},
                {"vms", json::array()},
                {"flows", json::array()}};
  for (const Host& host : view.hosts)
    document["hosts"].push_back(
        {{"name", host.name}, {"cores", host.cores}, {"memory_bytes", host.memory_bytes}});
  for (const Vm& vm : view.vms) {
    document["vms"].push_back({{"name", vm.name},
                               {"host", view.hosts[vm.host].name},
                               {"tenant", vm.tenant},
                               {"service", vm.service},
                               {"usage", vm.usage},
                               {"measured", vm.is_measured}});
  }
  const auto name_of = [&](const Party& party) { return party.is_vm() ? view.vms[party.vm].name : ""; };
  for (const Flow& flow : view.flows) {
    json& entry = document["flows"].emplace_back(json_of(flow, name_of(flow.client), name_of(flow.server)));
    if (!flow.client.is_vm()) entry["client_address"] = flow.client.address;
    if (!flow.server.is_vm()) entry["server_address"] = flow.server.address;
  }
  return document;
}

View read_view(const std::filesystem::path& file) {
  const std::string content = base::read_file(file);
  try {
    return view_in(json::parse(content));
  } catch (const std::exception& error) {
    base::fail("{}: {}", file.native(), error.what());
  }
}

}  // namespace nearwire::traffic
