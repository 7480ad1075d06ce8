#include "files/reader.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <csignal>
#include <cstdlib>
#include <fstream>

namespace loomsplit::files {
namespace {

TEST(Reader, AChunkThatGoesAwayDoesNotBecomeTheFillValue) {
  std::string pattern = std::filesystem::temp_directory_path() / "reader-XXXXXX";
  const std::filesystem::path store = mkdtemp(pattern.data());
  const absl::Cleanup tidy = [&] { std::filesystem::remove_all(store); };
  write_file_durably(store / ".zarray", R"({"zarr_format": 2, "shape": [4], "chunks": [4], "dtype": "|u1",
                                            "order": "C", "compressor": null, "fill_value": 0})");
  write_file_durably(store / "0", "abcd");
  Reader reader({LOOMSPLIT_PROGRAM}, kOwnRights, {store});
  EXPECT_EQ(reader.read({{0}, {2}}), "ab");
  std::filesystem::remove(store / "0");
  EXPECT_THROW(reader.read({{2}, {2}}), Unusable);
}

TEST(Reader, AHangUpIsNoSignOfDamage) {
  std::string pattern = std::filesystem::temp_directory_path() / "reader-XXXXXX";
  const std::filesystem::path store = mkdtemp(pattern.data());
  const absl::Cleanup tidy = [&] { std::filesystem::remove_all(store); };
  write_file_durably(store / ".zarray", R"({"zarr_format": 2, "shape": [4], "chunks": [4], "dtype": "|u1",
                                            "order": "C", "compressor": null, "fill_value": 97})");
  const auto before = std::signal(SIGHUP, SIG_DFL);  // The parser inherits that.
  Reader reader({LOOMSPLIT_PROGRAM}, kOwnRights, {store});
  std::signal(SIGHUP, before);
  pid_t parser = 0;
  if (!(std::ifstream("/proc/thread-self/children") >> parser)) GTEST_SKIP() << "this system lists no children";
  kill(parser, SIGHUP);
  try {
    reader.read({{0}, {2}});
    ADD_FAILURE() << "its parser has ended";
  } catch (const Error& error) {
    EXPECT_EQ(error.kind(), ErrorKind::unavailable) << error.what();
  }
}

TEST(Reader, ASilentReadLetsOthersHaveItsMemoryAndThenAsksAgain) {
  struct Grant : MemoryGrant {
    ~Grant() override { wake(); }
    void renew() override {
      if (Clock::now() > too_long) wake();
    }
    void wake() const { kill(parser, SIGCONT); }

    pid_t parser = getpid();
    Instant too_long = Clock::now() + std::chrono::seconds(30);
  };
  std::string pattern = std::filesystem::temp_directory_path() / "reader-XXXXXX";
  const std::filesystem::path store = mkdtemp(pattern.data());
  const absl::Cleanup tidy = [&] { std::filesystem::remove_all(store); };
  write_file_durably(store / ".zarray", R"({"zarr_format": 2, "shape": [4], "chunks": [4], "dtype": "|u1",
                                            "order": "C", "compressor": null, "fill_value": 97})");
  pid_t parser = 0;
  int grants = 0;
  const auto take_memory = [&](uint64_t /*bytes*/, const Check& /*meanwhile*/) {
    auto grant = std::make_unique<Grant>();
    grant->parser = parser;
    if (++grants == 1) kill(parser, SIGSTOP);
    return grant;
  };
  Reader reader({.program = LOOMSPLIT_PROGRAM, .take_memory = take_memory}, kOwnRights, {store});
  if (!(std::ifstream("/proc/thread-self/children") >> parser)) GTEST_SKIP() << "this system lists no children";
  EXPECT_EQ(reader.read({{0}, {2}}), "aa");
  EXPECT_GE(grants, 2);
}

}  // namespace
}  // namespace loomsplit::files
