#include "launch/log_sink.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>

#include "unit/net/helpers.h"

namespace loomsplit::launch {
namespace {

struct Disk : spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& /*line*/) override {
    hangs.wait(true);
    ++lines;
  }
  void flush_() override {}

  std::atomic<bool> hangs = true;
  std::atomic<int> lines = 0;
};

TEST(LogSink, HoldsUpNobodyWhileItsDiskHangsAndThenCatchesUp) {
  const auto disk = std::make_shared<Disk>();
  spdlog::logger log("", never_hanging(disk));
  for (int line = 0; line < 1000; ++line) log.info("line {}", line);
  EXPECT_EQ(disk->lines, 0);
  disk->hangs = false;
  disk->hangs.notify_all();
  EXPECT_TRUE(eventually([&] { return disk->lines == 1000; }));
}

}  // namespace
}  // namespace loomsplit::launch
