#pragma once

#include <cfenv>

namespace loomsplit {

/// While it lives, this thread and those it starts round to nearest, keep subnormals and don't trap. Merely loading a
/// library that was built with -ffast-math changes that for a thread.
class StandardFloatEnvironment {
 public:
  StandardFloatEnvironment() {
    std::fegetenv(&outer_);
    std::fesetenv(FE_DFL_ENV);
  }
  StandardFloatEnvironment(const StandardFloatEnvironment&) = delete;
  ~StandardFloatEnvironment() { std::fesetenv(&outer_); }

 private:
  std::fenv_t outer_{};
};

}  // namespace loomsplit
