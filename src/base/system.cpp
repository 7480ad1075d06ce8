#include "base/system.h"

#include <sys/resource.h>

#include <cerrno>
#include <system_error>

#include "base/error.h"

namespace loomsplit {

void fail_with_errno(std::string_view action) {
  fail(ErrorKind::unavailable, "can't {}: {}", action, std::generic_category().message(errno));
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace loomsplit
