#include "files/outputs.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/inotify.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include <cstdlib>
#include <fstream>
#include <future>

#include "base/file.h"
#include "files/gate.h"
#include "files/landmarks.h"
#include "files/marker.h"
#include "files/mount_tables.h"

namespace loomsplit::files {
namespace {

namespace fs = std::filesystem;

/// Runs `work` on a thread on which that system call fails: for one descriptor, or with -1 for all.
void with_failing(uint32_t call, int descriptor, uint32_t error, const std::function<void()>& work) {
  const auto confined = [&] {
    sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 3),
                           BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<uint32_t>(descriptor), 0, descriptor >= 0),
                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error),
                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    const sock_fprog program{std::size(rules), rules};
    ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
    work();
  };
  std::async(std::launch::async, confined).get();
}

std::vector<int> descriptors_of(const fs::path& path) {
  std::vector<int> found;
  for (std::error_code closed; const fs::path& link : fs::directory_iterator("/proc/self/fd")) {
    if (fs::equivalent(link, path, closed)) found.push_back(std::stoi(link.filename()));
  }
  return found;
}

/// Two workers write four bytes each. The parameter is the output's name.
class OutputTest : public testing::TestWithParam<std::string> {
 protected:
  ~OutputTest() override { fs::remove_all(folder_); }

  Output output_of_run(uint64_t mark) const { return {{}, kOwnRights, {path_, {DType::uint8, {8}}, mark}}; }
  /// As a run has that was submitted after release 0.4.0.
  Output with_landmarks() const {
    return {{},
            kOwnRights,
            {.path = path_, .type = {DType::uint8, {8}}, .mark = 1, .landmarks = output_.look(kProbe).landmarks}};
  }
  void write(
      uint32_t attempt, uint64_t offset, ByteView bytes, const std::function<void()>& check = [] {}) const {
    output_.write(attempt, "build", std::array{Range{offset, bytes}}, check);
  }
  void write_all(uint32_t attempt) const {
    write(attempt, 4, "5678");
    write(attempt, 0, "1234");
  }
  bool is_whole() const { return read_file(fs::is_directory(path_) ? path_ / "0" : path_).ends_with("12345678"); }

  std::string pattern_ = fs::temp_directory_path() / "outputs-XXXXXX";
  const fs::path folder_ = mkdtemp(pattern_.data()), path_ = folder_ / GetParam();
  const Output output_ = output_of_run(1);
};

TEST_P(OutputTest, AnOldAttemptCannotTouchIt) {
  write(1, 0, "aaaa");
  write_all(2);
  EXPECT_FALSE(fs::exists(path_));
  output_.publish(2, "build");
  write(1, 4, "bbbb");
  EXPECT_THROW(output_.publish(1, "build"), Unusable);
  for (const uint32_t attempt : {1, 2}) output_.discard(attempt);
  EXPECT_TRUE(is_whole());
  EXPECT_EQ(std::distance(fs::directory_iterator(folder_), {}), 1);
}

TEST_P(OutputTest, OnlyItsOwnRunMayPublishAgainAndAnotherBuildOnlyTheSameBytes) {
  write_all(1);
  output_.publish(1, "build");
  output_.publish(1, "build");
  write_all(2);
  output_.publish(2, "build");
  write(3, 0, "12345679");
  EXPECT_THROW(output_.publish(3, "later build"), Unusable);
  removexattr(path_.c_str(), "user.loomsplit");
  write_all(4);
  with_landmarks().publish(4, "later build");
  EXPECT_THROW(output_of_run(2).publish(1, "build"), Unusable);
  EXPECT_TRUE(is_whole());
}

TEST_P(OutputTest, ARunThatIsResumedKnowsItsOwnOutput) {
  write_all(1);
  output_.discard(1, /*may_go_on=*/true);
  EXPECT_TRUE(fs::is_empty(folder_));
  write_all(2);
  output_.publish(2, "build");
  output_.discard(2, /*may_go_on=*/true);
  output_.publish(3, "build");
  EXPECT_TRUE(is_whole());
}

TEST_P(OutputTest, ARestoredRunKnowsItsOwnOutputIfThatHasItsBytes) {
  if (setxattr(folder_.c_str(), "user.test", "", 0, 0) != 0) GTEST_SKIP() << "it needs extended attributes";
  write_all(1);
  output_.publish(1, "build");
  output_.discard(1);
  write(1, 0, "12345679");
  EXPECT_THROW(output_.publish(1, "build"), Unusable);
  write_all(2);
  output_.publish(2, "build");
  output_.publish(2, "build");
  EXPECT_TRUE(is_whole());
}

TEST_P(OutputTest, ARestoredRunKnowsItsOwnOutputWithoutExtendedAttributes) {
  write_all(1);
  with_failing(SYS_setxattr, -1, EOPNOTSUPP,
               [&] { with_failing(SYS_lsetxattr, -1, EOPNOTSUPP, [&] { output_of_run(1).publish(1, "build"); }); });
  output_.discard(1);
  write(1, 0, "12345679");
  EXPECT_THROW(output_.publish(1, "build"), Unusable);
  write_all(2);
  with_landmarks().publish(2, "another build");
  EXPECT_TRUE(is_whole());
}

TEST_P(OutputTest, OnlyARunOfTheReleaseThatSignedNothingTakesAnUnsignedOutputForItsOwn) {
  write_all(1);
  fs::copy(folder_ / Destination{.mark = 1}.draft_name(1) / "array", path_, fs::copy_options::recursive);
  fs::last_write_time(path_, std::chrono::floor<std::chrono::seconds>(fs::last_write_time(path_)));
  EXPECT_THROW(with_landmarks().publish(1, "build"), Unusable);
  write(2, 0, "12345679");
  EXPECT_THROW(output_.publish(2, "build"), Unusable);
  write_all(3);
  output_.publish(3, "build");
}

TEST_P(OutputTest, AFaultOfTheStorageIsNoAbsenceAndNoDenial) {
  write_all(1);
  for (const uint32_t call : {SYS_getdents64, SYS_openat2}) {
    with_failing(call, -1, ENOTCONN, [&] { EXPECT_THROW(output_of_run(1).publish(1, "build"), Outage); });
  }
  output_.publish(1, "build");
  EXPECT_TRUE(is_whole());
}

TEST_P(OutputTest, ASyncMayBeSilentForLong) {
  struct Visit final : Lane::Visit {
    void moved(Duration extra) override { most = std::max(most, extra); }
    std::stop_token stop() const override { return {}; }
    void borrow(const std::function<void()>& use) override { use(); }

    Duration most{};
  } visit;
  const auto drafts = drafts_in_folder({}, kOwnRights, {path_, {DType::uint8, {8}}}, 1, visit);
  drafts->write(1, "build", std::array{Range{0, "12345678"}}, [] {});
  EXPECT_GE(std::exchange(visit.most, {}) + Lanes::kLimits.silence, std::chrono::minutes(2));
  drafts->publish(1, "build");
  EXPECT_GE(visit.most + Lanes::kLimits.silence, std::chrono::minutes(2));
}

TEST_P(OutputTest, ADraftThatLostAPartIsNotPublished) {
  write(1, 0, "1234");
  output_.discard(1);
  write(1, 4, "5678");
  EXPECT_THROW(output_.publish(1, "build"), Unusable);
  EXPECT_FALSE(fs::exists(path_));
}

TEST_P(OutputTest, AWorkerThatGivesUpRemovesTheDraft) {
  write(1, 0, "1234");
  EXPECT_THROW(write(1, 4, "5678", [] { fail(ErrorKind::unavailable, "the attempt has ended"); }), Error);
  EXPECT_TRUE(fs::is_empty(folder_));
}

TEST_P(OutputTest, AnAttemptFreesTheRoomOfEarlierOnesBeforeItWrites) {
  write_all(1);
  write(3, 4, "5678", [&] { EXPECT_FALSE(output_.look(1).has_draft); });
}

TEST_P(OutputTest, AWriteThatGetsNoLockIsSynchronous) {
  const fs::path array = folder_ / Destination{.mark = 1}.draft_name(1) / "array";
  write(1, 0, "1234");
  const fs::path file = fs::is_directory(array) ? array / "0" : array;
  const Descriptor rival(open(file.c_str(), O_RDONLY));
  struct flock lock {};
  lock.l_type = F_RDLCK;
  ASSERT_EQ(fcntl(rival.get(), F_OFD_SETLK, &lock), 0);
  bool is_synchronous = false;
  write(1, 4, "5678", [&] {
    for (const int descriptor : descriptors_of(file)) is_synchronous |= (fcntl(descriptor, F_GETFL) & O_DSYNC) != 0;
  });
  EXPECT_TRUE(is_synchronous);
  output_.publish(1, "build");
  EXPECT_TRUE(is_whole());
}

TEST_P(OutputTest, AfterAFailedSyncOnlyANewAttemptPublishes) {
  write_all(1);
  with_failing(SYS_fsync, descriptors_of(folder_).at(0), EIO,
               [&] { EXPECT_THROW(output_.publish(1, "build"), Unusable); });
  EXPECT_THROW(output_.publish(1, "build"), Unusable);
  output_.discard(1, /*may_go_on=*/true);
  write_all(2);
  EXPECT_FALSE(fs::exists(path_));
  output_.publish(2, "build");
  EXPECT_TRUE(is_whole());
}

TEST_P(OutputTest, NorDoesAFailedSyncOfAnEarlierAttemptsOutputCount) {
  write_all(1);
  output_.publish(1, "build");
  write_all(2);
  with_failing(SYS_fsync, descriptors_of(folder_).at(0), EIO,
               [&] { EXPECT_THROW(output_.publish(2, "build"), Unusable); });
  output_.discard(2, /*may_go_on=*/true);
  write_all(3);
  EXPECT_FALSE(fs::exists(path_));
}

TEST_P(OutputTest, ItNeedsNoHardLinks) {
  write_all(1);
  with_failing(SYS_linkat, -1, EPERM, [&] { output_.publish(1, "build"); });
  output_.discard(1);
  EXPECT_TRUE(!fs::is_symlink(path_) && is_whole());
}

TEST_P(OutputTest, ItGoesOnlyToTheFolderThatWasChecked) {
  for (const char* name : {"first", "second"}) fs::create_directory(folder_ / name);
  fs::create_symlink("first", folder_ / "latest");
  Destination destination{folder_ / "latest" / GetParam(), {DType::uint8, {4}}, 1};
  destination.landmarks = Output({}, kOwnRights, destination).look(kProbe).landmarks;
  const auto write = [&] { Output({}, kOwnRights, destination).write(1, "", std::array{Range{0, "1234"}}, [] {}); };
  fs::rename(folder_ / "first", folder_ / "old");
  fs::create_directory(folder_ / "first");
  EXPECT_NO_THROW(write());
  fs::remove(folder_ / "latest");
  fs::create_symlink("second", folder_ / "latest");
  EXPECT_THROW(write(), Unusable);
}

TEST_P(OutputTest, ADraftHasItsFoldersPermissions) {
  fs::permissions(folder_, fs::perms{02770});
  write_file_durably(folder_ / kMarkerName, "");
  const Destination destination{path_, {DType::uint8, {8}}, 1};
  Output({}, {.writable = {folder_}}, destination).write(1, "", std::array{Range{0, "1234"}}, [] {});
  EXPECT_EQ(fs::status(folder_ / destination.draft_name(1)).permissions(), fs::perms{02770});
}

class NpyTest : public OutputTest {};

TEST_P(NpyTest, ASymbolicLinkToTheDraftIsNotTheOutput) {
  write_all(1);
  fs::create_symlink(folder_ / Destination{.mark = 1}.draft_name(1) / "array", path_);
  output_.publish(1, "build");
  output_.discard(1);
  EXPECT_TRUE(!fs::is_symlink(path_) && is_whole());
}

TEST_P(NpyTest, NorIsOneThatAnEarlierAttemptCouldNotRemove) {
  write_all(1);
  fs::create_symlink(folder_ / Destination{.mark = 1}.draft_name(1) / "array", path_);
  with_failing(SYS_unlinkat, -1, EIO, [&] {
    EXPECT_THROW(output_of_run(1).discard(1), Error);
    output_of_run(1).write(2, "build", std::array{Range{0, "12345678"}}, [] {});
  });
  ASSERT_TRUE(fs::is_symlink(path_));
  output_.publish(2, "build");
  EXPECT_TRUE(!fs::is_symlink(path_) && is_whole());
}

TEST_P(NpyTest, AMountPointWithNothingMountedIsRefused) {
  const Descriptor folder(open(folder_.c_str(), O_RDONLY));
  std::ofstream(path_) << "server:/lab " << folder_.string() << "/ nfs noauto 0 0\n/dev/a / ext4 defaults 0 1\n";
  EXPECT_NO_THROW(expect_mounted(folder, path_.c_str()));
  std::ofstream(path_) << "server:/lab " << folder_.string() << "/ nfs nofail 0 0\n/dev/a / ext4 defaults 0 1\n";
  EXPECT_THROW(expect_mounted(folder, path_.c_str()), Error);
}

TEST_P(NpyTest, SoIsOneOfAnEnabledMountUnit) {
  const Descriptor folder(open(folder_.c_str(), O_RDONLY));
  const fs::path units = folder_ / "units", wanted = units / "remote-fs.target.wants";
  fs::create_directories(wanted);
  fs::create_symlink("../gone.mount", wanted / "gone.mount");
  std::ofstream(units / "lab.mount") << "[Mount]\nWhat=server:/lab\n Where = " << folder_.string() << "/\n";
  EXPECT_NO_THROW(expect_mounted(folder, path_.c_str(), units.c_str()));
  fs::create_symlink("../lab.mount", wanted / "lab.mount");
  EXPECT_THROW(expect_mounted(folder, path_.c_str(), units.c_str()), Error);
  std::ofstream(units / "lab.mount", std::ios::app) << "[Unit]\nConditionHost=another\n";
  EXPECT_NO_THROW(expect_mounted(folder, path_.c_str(), units.c_str()));
}

TEST_P(NpyTest, ItAppearsOnlyOnceItsListedFolderIsMarked) {
  const Access access{.writable = {folder_}};
  Destination destination{path_, {DType::uint8, {8}}, 1};
  const auto write = [&] { Output({}, access, destination).write(1, "", std::array{Range{0, "12345678"}}, [] {}); };
  EXPECT_THROW(write(), Unusable);
  destination.landmarks = output_.look(kProbe).landmarks;
  write();
  const Output output({}, access, destination);
  EXPECT_THROW(output.expect_publishable(1, ""), Outage);
  EXPECT_THROW(output.publish(1, ""), Outage);
  EXPECT_FALSE(fs::exists(path_));
  write_file_durably(folder_ / kMarkerName, "");
  output.publish(1, "");
  EXPECT_TRUE(is_whole());
}

TEST_P(NpyTest, TheInnermostListedFoldersMarkerCounts) {
  const fs::path inner = folder_ / "inner";
  fs::create_directories(inner / "deep");
  const auto doubt = [&](const Access& access) {
    return Output({}, access, {inner / "deep" / GetParam()}).look(kProbe).doubt;
  };
  write_file_durably(folder_ / kMarkerName, "");
  EXPECT_EQ(doubt({.writable = {folder_}}), "");
  EXPECT_TRUE(doubt({.writable = {folder_, inner}}).ends_with(how_to_mark(inner)));
  write_file_durably(inner / kMarkerName, "");
  EXPECT_EQ(doubt({.writable = {folder_, inner}}), "");
}

TEST(Landmarks, OneMachinesOwnDiskIsNotAnothers) {
  const Descriptor root(open("/", O_RDONLY));
  EXPECT_NE(landmarks_of({.own = {"/first"}}, root).back(), landmarks_of({.own = {"/second"}}, root).back());
}

TEST_P(NpyTest, AFolderIsOpenedBeforeANameInItCountsAsAbsent) {
  const Descriptor events(inotify_init1(IN_NONBLOCK));
  ASSERT_GE(inotify_add_watch(events.get(), folder_.c_str(), IN_OPEN), 0);
  fs::create_directories(folder_ / "a" / "b");
  EXPECT_FALSE(Gate({}, kOwnRights).exists(folder_ / "a" / "b" / "0.0"));
  std::array<char, 1024> event{};
  EXPECT_GT(read(events.get(), event.data(), event.size()), 0);
}

INSTANTIATE_TEST_SUITE_P(Formats, NpyTest, testing::Values("u.npy"));
INSTANTIATE_TEST_SUITE_P(Formats, OutputTest, testing::Values("u.npy", "u.zarr"));

}  // namespace
}  // namespace loomsplit::files
