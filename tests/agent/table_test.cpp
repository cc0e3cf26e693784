#include "base/table.hpp"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>

#include <fstream>

#include "base/files.hpp"

namespace nearwire::base {
namespace {

class TableTest : public testing::Test {
 protected:
  // A small file system that only this process sees.
  void SetUp() override {
    ASSERT_EQ(unshare(CLONE_NEWNS), 0);
    ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
    ASSERT_EQ(mount("none", "/mnt", "tmpfs", 0, "size=4m"), 0);
  }
  void TearDown() override { umount2("/mnt", MNT_DETACH); }

  [[nodiscard]] size_t used() const { return read_file(path).find('\0'); }

  const std::filesystem::path path = "/mnt/folder/table";
};

TEST_F(TableTest, AFileThatIsCutAnywhereHasTheChangesBeforeTheCut) {
  Table table(path);
  table.put("a b", "one\n2 2\n");
  const Table::Rows before = table.rows();
  const size_t first = used();
  table.put("c", "two");
  const std::string whole = read_file(path);
  for (size_t size = used() - 1; size >= first; --size) {
    replace_file(path, whole.substr(0, size) + std::string(100, 0));
    EXPECT_EQ(Table(path).rows(), before);
    Table(path).put("c", "two");
    EXPECT_EQ(Table(path).rows(), table.rows());
  }
}

TEST_F(TableTest, AChangeAppendsOneRowAndTheFileStaysSmall) {
  Table table(path);
  for (int row = 0; row < 100; ++row) table.put(std::to_string(row), std::string(100, 'x'));
  const size_t before = used();
  table.put("5", "");
  EXPECT_LT(used() - before, 10U);
  for (int change = 0; change < 50'000; ++change)
    table.put("7", std::string(100, 'x') + std::to_string(change));
  EXPECT_EQ(table.failure(), "");
  EXPECT_EQ(Table(path).rows(), table.rows());
}

TEST_F(TableTest, AFullFileSystemTakesAnyNumberOfChangesAndMoreRowsOnceItHasRoom) {
  Table table(path);
  std::ofstream("/mnt/filler") << std::string(4 << 20, 'x');
  for (int row = 0; row < 20'000; ++row)
    table.put(std::to_string(row % 200), std::string(500, 'x') + std::to_string(row));
  EXPECT_EQ(table.failure(), "");
  EXPECT_NE(read_file(path).find("x19999\n"), std::string::npos);
  table.put("large", std::string(500'000, 'x'));
  EXPECT_NE(table.failure(), "");
  std::filesystem::remove_all("/mnt/filler");
  table.repair();
  EXPECT_EQ(table.failure(), "");
  remove_all(path.parent_path());
  table.repair();
  EXPECT_EQ(Table(path).rows(), table.rows());
}

}  // namespace
}  // namespace nearwire::base
