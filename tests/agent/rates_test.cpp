#include "control/rates.hpp"

#include <gtest/gtest.h>

namespace nearwire::test {
namespace {

using nlohmann::json;

json host(const char* name, uint64_t bytes, bool has_vm) {
  const json vm{{"name", "web"}, {"state", "present"}, {"tenant", ""}, {"addresses", json::array()}};
  return {{"host", name},
          {"vms", has_vm ? json::array({vm}) : json::array()},
          {"vm_totals", {{"web", {{"shm_bytes", bytes}, {"tcp_bytes", 0}, {"shm_connections", 0}}}}}};
}

control::Sample sample(int second, const std::vector<json>& hosts) {
  return {
      std::chrono::steady_clock::time_point(std::chrono::seconds(second)), {{"hosts", hosts}}, json::array()};
}

TEST(Rates, AHostThatAnswersAgainDoesNotAddItsPast) {
  const json silent{{"host", "former"}, {"error", "no agent answers"}};
  const json rates = rates_between(sample(0, {silent, host("present", 100, true)}),
                                   sample(1, {host("former", 9000, false), host("present", 130, true)}));
  EXPECT_EQ(rates.at("vms").at(0).at("shm_bytes_per_second"), 30);
}

}  // namespace
}  // namespace nearwire::test
