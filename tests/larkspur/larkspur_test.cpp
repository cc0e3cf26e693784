#include <fmt/format.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "larkspur/histogram.hpp"
#include "larkspur/message.hpp"

namespace nearwire::larkspur {
namespace {

Topology fleet(size_t hosts, size_t vms) {
  std::stringstream lines;
  for (size_t vm = 0; vm < hosts * vms; ++vm)
    lines << fmt::format("10.1.{0}.{1} host{0}\n", vm / vms, vm % vms);
  return read_topology(lines);
}

std::string bytes_of(const Codec& codec, const Transfer& message) {
  Codec::Pieces pieces;
  std::string bytes;
  for (const iovec& piece : codec.unsent(message, pieces)) {
    bytes.append(static_cast<const char*>(piece.iov_base), piece.iov_len);
  }
  return bytes;
}

bool accepts(const Codec& codec, std::string_view bytes, size_t step, uint64_t sequence = 0) {
  Transfer message;
  for (size_t at = 0; at < bytes.size(); at += step) {
    if (!codec.receive(message, sequence, bytes.substr(at, step))) return false;
  }
  return message.complete();
}

Header reply_between(const Codec& codec, size_t least, size_t most) {
  for (uint64_t call = 0;; ++call) {
    const Header header = codec.header(Kind::kReply, call, 0);
    if (header.size >= least && header.size <= most) return header;
  }
}

TEST(Plan, FleetHasItsServicesAndConnectionsAndNoVmIsLeftOut) {
  const Topology topology = fleet(64, 40);
  std::set<size_t> services;
  std::set<size_t> in_use;
  std::vector<size_t> local(64);
  std::vector<size_t> remote(64);
  for (size_t vm = 0; vm < topology.vms.size(); ++vm) {
    const Plan plan = make_plan(topology, {}, vm);
    const size_t host = topology.vms[vm].host;
    services.insert(plan.service);
    if (plan.tier == Tier::kGateway) in_use.insert(vm);
    for (const Edge& edge : plan.local) {
      EXPECT_EQ(topology.vms[edge.vm].host, host);
      local[host] += edge.connections;
      in_use.insert(edge.vm);
    }
    for (const Edge& edge : plan.remote) {
      EXPECT_NE(topology.vms[edge.vm].host, host);
      remote[host] += edge.connections;
    }
  }
  EXPECT_EQ(services.size(), 900);
  EXPECT_EQ(in_use.size(), 2560);
  EXPECT_EQ(local, std::vector<size_t>(64, 10'200));
  EXPECT_EQ(remote, std::vector<size_t>(64, 1'800));
}

TEST(Codec, SizesHaveTheStatedMedianAndTails) {
  const Codec codec({});
  for (const auto& [kind, tail] : {std::pair{Kind::kRequest, 200'000}, {Kind::kReply, 560'000}}) {
    std::vector<uint32_t> sizes(400'000);
    for (size_t call = 0; call < sizes.size(); ++call) sizes[call] = codec.header(kind, call, 0).size;
    std::ranges::sort(sizes);
    EXPECT_NEAR(sizes[sizes.size() / 2], 1'500, 50);
    EXPECT_NEAR(sizes[sizes.size() / 100 * 99], tail, 0.1 * tail);
    EXPECT_EQ(sizes.back(), kMaxMessage);
  }
}

TEST(Codec, AcceptsAMessageHoweverItIsCut) {
  const Codec codec({});
  const Header header = reply_between(codec, kMaxMessage, kMaxMessage);
  const std::string bytes = bytes_of(codec, {header});
  for (const size_t step : {1, 7, 65'536, 1 << 20}) {
    EXPECT_TRUE(accepts(codec, bytes, step));
    EXPECT_EQ(bytes_of(codec, {header, step}), bytes.substr(step));
  }
}

TEST(Codec, RefusesAChangeToAnyByte) {
  const Codec codec({});
  const std::string bytes = bytes_of(codec, {reply_between(codec, 2'000, 3'000)});
  for (size_t at = 0; at < bytes.size(); ++at) {
    std::string changed = bytes;
    changed[at] ^= 1;
    EXPECT_FALSE(accepts(codec, changed, 1'000)) << at;
  }
}

TEST(Codec, RefusesExtraBytesSwappedPagesAReplayAndAnotherSeed) {
  const Codec codec({});
  std::string bytes = bytes_of(codec, {reply_between(codec, 200'000, kMaxMessage)});
  EXPECT_FALSE(accepts(codec, bytes + 'x', 4096));
  EXPECT_FALSE(accepts(codec, bytes, 4096, 1));
  EXPECT_FALSE(accepts(Codec({.seed = 2}), bytes, 4096));
  std::swap_ranges(&bytes[4096], &bytes[8192], &bytes[65'536 + 4096]);
  EXPECT_FALSE(accepts(codec, bytes, 4096));
}

TEST(Histogram, PercentilesSurviveJsonAndAddition) {
  Histogram low;
  Histogram high;
  for (int64_t microseconds = 1; microseconds <= 10'000; ++microseconds) {
    (microseconds <= 5'000 ? low : high).add(microseconds * 1'000);
  }
  low += nlohmann::json(high).get<Histogram>();
  EXPECT_EQ(low.count(), 10'000);
  for (const double fraction : {0.01, 0.5, 0.99, 0.999}) {
    EXPECT_NEAR(low.microseconds_at(fraction), 10'000 * fraction, 100 * fraction);
  }
}

}  // namespace
}  // namespace nearwire::larkspur
