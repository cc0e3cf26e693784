// The agent may be slow to set reset-on-close, so that the reader has moved on by then.
#include "agent/local/loans.hpp"
#include "connection.hpp"

namespace nearwire::sockets {
namespace {

using channel::Tenancy;

class LateResetOnClose : public testing::Test {
 protected:
  void SetUp() override {
    uint64_t cookie = 0;
    socklen_t size = sizeof cookie;
    ASSERT_EQ(getsockopt(reader_, SOL_SOCKET, SO_COOKIE, &cookie, &size), 0);
    tenancy_.state.store(Tenancy::kAttached);
    tenancy_.descriptor.store(reader_);
    agent::add_reader(readers_, {&tenancy_.state, &tenancy_.descriptor, cookie});
  }
  void TearDown() override { close(reader_); }

  // As a guest does that copies its ring's bytes, leaves its slot, and then reads all but so many.
  void save_bytes_and_leave(int unread) {
    const struct flock lock { F_RDLCK, SEEK_SET, wire::kUnreadMark.start, unread + 1, 0 };
    ASSERT_EQ(fcntl(reader_, F_OFD_SETLK, &lock), 0);
    tenancy_.state.fetch_or(Tenancy::kLeft);
  }

  // Whether the errand leaves the socket with reset-on-close, or with urgent data in line.
  bool errand_changes_options() {
    agent::reset_on_close(agent::Process(getpid()), readers_);
    EXPECT_EQ(tenancy_.state.load() & (Tenancy::kLingerDone | Tenancy::kLingerFailed), Tenancy::kLingerDone);
    return is_on(SO_LINGER) || is_on(SO_OOBINLINE);
  }

  Tenancy tenancy_{};

 private:
  [[nodiscard]] bool is_on(int name) const {
    linger value{};  // which begins with an int that tells, for either option
    socklen_t size = sizeof value;
    EXPECT_EQ(getsockopt(reader_, SOL_SOCKET, name, &value, &size), 0);
    return value.l_onoff != 0;
  }

  int reader_ = socket(AF_INET, SOCK_STREAM, 0);
  std::vector<agent::SlotEnd> readers_;
};

TEST_F(LateResetOnClose, IsSetWhileTheRingHasBytes) {
  EXPECT_TRUE(errand_changes_options());
}

TEST_F(LateResetOnClose, IsSetWhileSavedBytesAreUnread) {
  save_bytes_and_leave(1);
  EXPECT_TRUE(errand_changes_options());
}

TEST_F(LateResetOnClose, IsNotLeftOnceTheRingHasBeenRead) {
  tenancy_.state.fetch_or(Tenancy::kDrained | Tenancy::kLeft);
  EXPECT_FALSE(errand_changes_options());
}

TEST_F(LateResetOnClose, IsNotLeftOnceTheSavedBytesHaveBeenRead) {
  save_bytes_and_leave(0);
  EXPECT_FALSE(errand_changes_options());
}

TEST_F(LateResetOnClose, IsLeftToAReaderThatHasSeenToItself) {
  tenancy_.state.fetch_or(Tenancy::kAnswersForUnread | Tenancy::kLeft);
  EXPECT_FALSE(errand_changes_options());
}

}  // namespace
}  // namespace nearwire::sockets
