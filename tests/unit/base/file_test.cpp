#include "base/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "unit/net/helpers.h"

namespace loomsplit {
namespace {

namespace fs = std::filesystem;

TEST(File, ReplacesContentsAndLeavesNothingElse) {
  const ScratchDirectory scratch;
  const fs::path directory = scratch.path() / "a/b/";
  create_directories_durably(directory);
  for (const Bytes& contents : {Bytes(100'000, 'x'), Bytes(), Bytes("a\0b", 3)}) {
    write_file_durably(directory / "file", contents, 0600);
    EXPECT_EQ(read_file(directory / "file"), contents);
  }
  EXPECT_EQ(fs::status(directory / "file").permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_EQ(error_of([&] { write_file_durably(scratch.path() / "a/b", "over a directory"); }), ErrorKind::invalid);
  EXPECT_EQ(std::ranges::distance(fs::recursive_directory_iterator(scratch.path())), 3);
}

TEST(File, HasTheSameContentsWithOrWithoutTheCache) {
  const ScratchDirectory scratch;
  const fs::path path = scratch.path() / "file";
  for (const size_t size : {0, 1, 4095, 4096, 4097, 1 << 20, (2 << 20) + 4096, (2 << 20) + 5000}) {
    Bytes contents(size, '\0');
    std::ranges::generate(contents, [at = 0]() mutable { return static_cast<char>(at++ % 251); });
    for (const Caching writing : {Caching::use, Caching::bypass}) {
      write_file_durably(path, contents, 0600, writing);
      EXPECT_TRUE(read_file(path, Caching::bypass, "lent") == contents) << size;
      EXPECT_TRUE(read_file(path) == contents) << size;
    }
  }
  EXPECT_TRUE(read_file("/proc/self/status", Caching::bypass).starts_with("Name:"));
  EXPECT_EQ(error_of([&] { read_file(scratch.path(), Caching::bypass); }), ErrorKind::invalid);
}

TEST(File, IsOutOfOthersReachUntilItIsSaved) {
  const ScratchDirectory scratch;
  save_file(scratch.path() / "file", [&](const fs::path& unfinished) {
    open_file(unfinished, O_WRONLY | O_CREAT, 0666);
    EXPECT_NE(unfinished.parent_path(), scratch.path());
    EXPECT_EQ(fs::status(unfinished.parent_path()).permissions(), fs::perms::owner_all);
  });
  EXPECT_EQ(std::ranges::distance(fs::recursive_directory_iterator(scratch.path())), 1);
}

TEST(File, IsSavedUnderAUmaskThatIsMeantForFiles) {
  const ScratchDirectory scratch;
  fs::permissions(scratch.path(), fs::perms::all);
  const auto save_as_a_user = [&] {
    const bool is_user = chdir(scratch.path().c_str()) == 0 && (geteuid() != 0 || setuid(61001) == 0);
    umask(0177);
    save_file("file", "contents");
    _exit(is_user ? 0 : 1);
  };
  EXPECT_EXIT(save_as_a_user(), testing::ExitedWithCode(0), "");
}

TEST(File, HasAnotherUnfinishedNameInAForkedProcess) {
  const ScratchDirectory scratch;
  const auto save_own_name = [&] {
    save_file(scratch.path() / "file",
              [](const fs::path& unfinished) { std::ofstream(unfinished) << unfinished.string(); });
  };
  save_own_name();
  if (const pid_t child = fork(); child != 0) {
    waitpid(child, nullptr, 0);
  } else {
    save_own_name();
    _exit(0);
  }
  const Bytes in_child = read_file(scratch.path() / "file");
  save_own_name();
  EXPECT_NE(read_file(scratch.path() / "file"), in_child);
}

TEST(File, ReadsAFileThatReportsNoSize) { EXPECT_TRUE(read_file("/proc/self/status").starts_with("Name:")); }

TEST(File, SaysWhatIsMissing) {
  const ScratchDirectory scratch;
  EXPECT_EQ(error_of([&] { read_file(scratch.path() / "absent"); }), ErrorKind::not_found);
  EXPECT_EQ(error_of([&] { write_file_durably(scratch.path() / "absent/file", ""); }), ErrorKind::not_found);
}

TEST(File, ADirectoryHasOneOwnerAtATime) {
  const ScratchDirectory scratch;
  {
    const Descriptor lock = lock_directory(scratch.path());
    EXPECT_EQ(error_of([&] { lock_directory(scratch.path()); }), ErrorKind::refused);
  }
  EXPECT_TRUE(lock_directory(scratch.path()));
}

}  // namespace
}  // namespace loomsplit
