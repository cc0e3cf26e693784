#include "agent/broker/records.hpp"

#include <fmt/format.h>

#include "base/log.hpp"

namespace nearwire::agent {

using nlohmann::json;

std::string RecordTable::key_of(List list, const VmRecord& record) {
  if (list == List::kReleased) return fmt::format("released/{}", record.netns_cookie);
  if (list == List::kFormer) return "former/" + record.spec.name;
  return (list == List::kVms ? "vms/" : "unseen_deaths/") + record.spec.name;
}

std::string RecordTable::key_of(const Declaration& declaration) {
  return fmt::format("{}{}", kTenants, declaration.subject);
}

std::string RecordTable::key_of_order(uint64_t netns_cookie) {
  return fmt::format("orders/{}", netns_cookie);
}

Records RecordTable::read(const base::Table::Rows& rows) {
  json document = json::object();
  for (const auto& [key, text] : rows) {
    try {
      const size_t slash = key.find('/');
      const std::string field = key.substr(0, slash);
      const json value = json::parse(text);
      std::ignore = json{{field, slash == std::string::npos ? value : json::array({value})}}.get<Records>();
      slash == std::string::npos ? void(document[field] = value) : document[field].push_back(value);
    } catch (const json::exception& error) {
      log::warning("state_ignored", {{"error", error.what()}});
    }
  }
  return document;
}

void RecordTable::replace(const Records& records) {
  base::Table::Rows rows;
  json rest = records;
  for (const char* list :
       {"vms", "released", "unseen_deaths", "orders", "tenants", "grants", "former", "machines"})
    rest.erase(list);
  for (const auto& [field, value] : rest.items()) rows[field] = value.dump();
  for (const VmRecord& vm : records.vms) rows[key_of(List::kVms, vm)] = json(vm).dump();
  for (const VmRecord& vm : records.released) rows[key_of(List::kReleased, vm)] = json(vm).dump();
  for (const VmRecord& vm : records.former) rows[key_of(List::kFormer, vm)] = json(vm).dump();
  for (const UnseenDeath& dead : records.unseen_deaths)
    rows[key_of(List::kUnseenDeaths, dead.vm)] = json(dead).dump();
  for (const Order& order : records.orders) rows[key_of_order(order.netns_cookie)] = json(order).dump();
  for (const Declaration& each : records.tenants) rows[key_of(each)] = json(each).dump();
  for (const json& grant : records.grants) rows[fmt::format("{}{}", kGrants, rows.size())] = grant.dump();
  // Release 0.4.0 knows nothing of QEMU, so its records leave those as they were.
  for (const json& machine : records.has_orders ? records.machines : read().machines) {
    if (const auto name = "/vm/name"_json_pointer; machine.contains(name) && machine[name].is_string())
      rows[key_of_machine(machine[name])] = machine.dump();
  }
  table_.replace(std::move(rows));
}

}  // namespace nearwire::agent
