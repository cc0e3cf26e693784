#include "agent/daemon/settings.hpp"

#include <gtest/gtest.h>

#include <regex>

#include "agent/daemon/tether.hpp"
#include "base/files.hpp"

namespace nearwire::agent {
namespace {

agent::Settings load(const std::string& toml, std::vector<std::string> overrides = {}) {
  const base::Descriptor file = file_of(toml);
  return load_settings({{}, "/proc/self/fd/" + std::to_string(file.get()), std::move(overrides)});
}

std::string complaint(const std::string& toml, std::vector<std::string> overrides = {}) try {
  load(toml, std::move(overrides));
  return "none";
} catch (const std::runtime_error& error) {
  return error.what();
}

TEST(Settings, TheShippedFileHoldsTheDefaults) {
  EXPECT_EQ(nlohmann::json(load_settings({{}, SAMPLE_CONFIG, {}})), nlohmann::json(load("")));
  const std::string uncommented =
      std::regex_replace(base::read_file(SAMPLE_CONFIG), std::regex("\n#(\\w)"), "\n$1");
  EXPECT_NE(uncommented.find("\nbudget = "), std::string::npos);
  EXPECT_EQ(nlohmann::json(load(uncommented)), nlohmann::json(load("")));
}

TEST(Settings, OverridesComeAfterTheFile) {
  const auto settings =
      load("budget = '1GiB'\nname = 'a'\n[tcp]\nports = [1]", {"budget=64M", "tcp.ports=22,80"});
  EXPECT_EQ(settings.budget, 64 << 20);
  EXPECT_EQ(settings.name, "a");
  EXPECT_EQ(settings.tcp_ports, (std::vector<uint16_t>{22, 80}));
}

TEST(Settings, AFileFromWindowsReadsTheSame) {
  EXPECT_EQ(load("\xef\xbb\xbf"
                 "budget = \"1.5 MiB\"\r\n")
                .budget,
            3 << 19);
}

TEST(Settings, SpellingsOfKubernetesAndPrometheusAreUnderstood) {
  EXPECT_EQ(load("budget = '512Mi'").budget, 512 << 20);
  EXPECT_EQ(load("log.level = 'INFO'").log_level, "info");
  EXPECT_EQ(load("log.level = 'Warn'").log_level, "warning");
  EXPECT_TRUE(load("", {"discovery.enabled = True"}).discovery_enabled);
  const std::string any = load("metrics.listen = ':9740'").metrics_listen;
  EXPECT_TRUE(any == "[::]:9740" || any == "0.0.0.0:9740") << any;
}

TEST(Settings, PortsMayComeInRanges) {
  const std::vector<uint16_t> expected{22, 65533, 65534, 65535};
  EXPECT_EQ(load("tcp.ports = [22, '65533-65535', 65534]").tcp_ports, expected);
  EXPECT_EQ(load("", {"tcp.ports=22, 65533-65535"}).tcp_ports, expected);
  for (const char* text : {"", "9-", "-9", "9-8", "0-1", "1-65536", "1-2-3", "80:8080"})
    EXPECT_THROW(parse_ports(text), std::runtime_error) << text;
}

TEST(Settings, PeersMayHaveNamesAndNeedNoPort) {
  const auto settings =
      load("[fleet]\npeers = ['b', 'c.example:8', '10.0.0.4', '[fd00::5]']\nlisten = 'a:7'");
  EXPECT_EQ(settings.fleet_peers,
            (std::vector<std::string>{"b:7", "c.example:8", "10.0.0.4:7", "[fd00::5]:7"}));
  EXPECT_NE(complaint("fleet.listen = 'a:7'\nfleet.peers = ['10.0.0.256']").find("fleet.peers: '10.0.0.256'"),
            std::string::npos);
}

// The chart puts a node's address in brackets, whatever its family.
TEST(Settings, AnOverrideMayHaveAnyAddressInBrackets) {
  for (const std::string address : {"[10.0.0.1]:7946", "[fd00::1]:7946"}) {
    EXPECT_EQ(load("", {"fleet.listen=" + address}).fleet_listen,
              load("fleet.listen = '" + address + "'").fleet_listen);
  }
}

TEST(Settings, SizesNeedToBeUnambiguous) {
  EXPECT_EQ(parse_size("0"), 0);
  EXPECT_EQ(parse_size("1048576"), 1 << 20);
  EXPECT_EQ(parse_size("2mb"), 2000000);
  for (const char* text :
       {"", "MiB", "256", "-1GiB", "1,5GiB", "nan", "infGiB", "1e3MiB", "9999GiB", "1 MiB "}) {
    EXPECT_THROW(parse_size(text), std::runtime_error) << text;
  }
}

TEST(Settings, AComplaintNamesTheLineAndTheKey) {
  const std::pair<const char*, const char*> cases[] = {
      {"\nbugdet = '1GiB'", ":2: bugdet: no such setting"},
      {"[tcp]\n\nports = [70000]", ":3: tcp.ports: '70000' is not a whole number from 1 to 65535"},
      {"[tcp]\nports = 22", ":2: tcp.ports: expected a list"},
      {"tcp.vms = ['db, cache']", ":1: tcp.vms: 'db, cache' has a comma"},
      {"tcp.vms = ['db ']", ":1: tcp.vms: 'db ' begins or ends with a space"},
      {"tcp.vms = ['shop/*']", ":1: tcp.vms: 'shop/*' is a pattern"},
      {"fleet.listen = 'a:7'\nfleet.peers = ['fd00::2']", "fleet.peers: 'fd00::2' has several colons"},
      {"discovery.enabled = 'yes'", ":1: discovery.enabled: 'yes' is none of true, false"},
      {"metrics.listen = 'localhost'", ":1: metrics.listen: "},
      {"name = 'a'\nbudget = 1GiB", ":2: "},
  };
  for (const auto& [toml, expected] : cases) {
    EXPECT_NE(complaint(toml).find(expected), std::string::npos) << complaint(toml);
  }
  EXPECT_EQ(complaint("", {"budget"}), "budget: expected KEY=VALUE");
}

}  // namespace
}  // namespace nearwire::agent
