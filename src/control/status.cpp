#include "control/status.hpp"

#include <future>

#include "control/client.hpp"

namespace nearwire::control {
namespace {

using nlohmann::json;

// Long enough for a supervisor to replace a hung agent.
constexpr std::chrono::seconds kPatience{3};

void add_to(json& sums, const json& figures) {
  if (sums.is_null()) sums = json::object();
  for (const auto& [key, value] : figures.items())
    sums[key] = sums.value(key, uint64_t{0}) + value.get<uint64_t>();
}

}  // namespace

json combined_status(const std::vector<std::filesystem::path>& state_folders) {
  std::vector<std::future<json>> answers;
  answers.reserve(state_folders.size());
  for (const auto& folder : state_folders) {
    answers.push_back(
        std::async(std::launch::async, [&folder] { return Client(folder, kPatience).status(); }));
  }
  json all{{"totals", nullptr}, {"vms", json::object()}, {"hosts", json::array()}};
  std::string error = "no agent is running";
  for (size_t i = 0; i < answers.size(); ++i) {
    try {
      json host = answers[i].get();
      add_to(all["totals"], host.at("totals"));
      for (const json& vm : host.at("vms"))
        add_to(all["vms"][vm.at("name").get<std::string>()], vm.at("totals"));
      all["hosts"].push_back(std::move(host));
    } catch (const std::runtime_error& failure) {
      error = failure.what();
      all["hosts"].push_back({{"host", state_folders[i].filename()}, {"error", error}});
    }
  }
  if (all["totals"].is_null()) throw std::runtime_error(error);
  return all;
}

}  // namespace nearwire::control
