#include <spdlog/spdlog.h>

namespace {

// The thread sanitizer can't see the library's guard around making its logger, so that happens before any thread
// starts.
[[maybe_unused]] const spdlog::logger* const kLogger = spdlog::default_logger_raw();

}  // namespace
