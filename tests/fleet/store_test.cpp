// The directory's log, as the next agent reads it after a kill at any moment.
#include "agent/fleet/store.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "base/files.hpp"
#include "simulation.hpp"

namespace nearwire::fleet {
namespace {

constexpr size_t kVms = 3000;  // more than one slice
const HostBoot kSelf{Endpoint::parse("192.0.2.1:7946"), 1};
const HostBoot kOther{Endpoint::parse("192.0.2.2:7946"), 2};

std::string contents_of(const Directory& directory) {
  std::vector<AddressRecord> records;
  directory.visit([&](const Directory::Dossier& known) { known.add_records(records); });
  return encode_records(records, 0ms);
}

class Log : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(folder_.data()), nullptr);
    store.emplace(folder_, kSelf.boot);
  }
  void TearDown() override { std::filesystem::remove_all(folder_); }

  [[nodiscard]] std::filesystem::path file(const char* name = "fleet.log") const {
    return folder_ + '/' + name;
  }
  void save() { store->save(directory.take_changes().records, directory, now += kTick); }

  // Each VM dies, is replaced and departs in turn.
  void change(size_t count) {
    for (; count > 0; --count, ++changes_) {
      const AddressKey key = Simulation::key(changes_ % kVms);
      const uint64_t round = changes_ / kVms;
      const uint64_t run = round / 3 + 1;
      directory.merge({key,
                       3 * run + (round % 3 == 2 ? 1 : 0),
                       run,
                       round % 3 == 2 ? VmFate::kDead : VmFate::kRunning,
                       1s * run,
                       kOther,
                       {},
                       round % 3 == 1 ? Stage::kDeparted : Stage::kSettled},
                      now);
    }
    save();
  }

  [[nodiscard]] bool is_stored() const {
    Directory next(kSelf);
    for (const AddressRecord& record : Store(folder_, kSelf.boot).load().records) next.merge(record, now);
    return contents_of(next) == contents_of(directory);
  }

  Time now = 1000s;
  Directory directory{kSelf};
  std::optional<Store> store;

 private:
  std::string folder_ = testing::TempDir() + "nearwire-log-XXXXXX";
  size_t changes_ = 0;
};

TEST_F(Log, IsWholeAfterEachChangeAndStaysInProportion) {
  size_t rewriting = 0;
  for (int step = 0; step < 60; ++step) {
    change(700);
    ASSERT_TRUE(is_stored()) << step;
    rewriting += exists(file("fleet.log.new")) ? 1 : 0;
    EXPECT_LT(file_size(file()), 5 * contents_of(directory).size() + (256 << 10)) << step;
  }
  EXPECT_GT(rewriting, 0);
}

TEST_F(Log, GoesOnBehindARecordThatAKillHasCutShort) {
  change(10);
  std::ofstream(file(), std::ios::app) << "half a record";
  store.emplace(file().parent_path(), kSelf.boot);
  change(10);
  EXPECT_TRUE(is_stored());
}

TEST_F(Log, IsWrittenAnewOnceItCanBe) {
  change(10);
  remove(file());
  create_directory(file("fleet.log.new"));
  for (int step = 0; step < 20; ++step) change(1);
  EXPECT_FALSE(is_stored());
  remove(file("fleet.log.new"));
  for (int step = 0; step < 20; ++step) save();
  EXPECT_TRUE(is_stored());
}

TEST_F(Log, TakesThePlaceOfAnEarlierReleasesFiles) {
  const std::string header = "nearwire-fleet 1 0000000000000001\n";
  AddressRecord record{Simulation::key(0), 2, 1, VmFate::kRunning, 1s, kSelf, {}};
  base::replace_file(file("fleet.recent"), header + encode_records({record}, 0ms));
  record.fate = VmFate::kDead;
  record.since = 999s;
  base::replace_file(file("fleet.departures"), header + encode_records({record}, 0ms));
  for (const AddressRecord& stored : store->load().records) directory.merge(stored, now);
  EXPECT_EQ(directory.dossier(record.key)->missing_since, 999s);
  save();
  EXPECT_FALSE(exists(file("fleet.recent")) || exists(file("fleet.departures")));
  EXPECT_TRUE(is_stored());
}

}  // namespace
}  // namespace nearwire::fleet
