#include "protocol/build.h"

#include <fmt/format.h>
#include <sleef.h>

#include "source_hash.h"

namespace loomsplit::protocol {

std::string this_build() {
  return fmt::format("{} with SLEEF {}.{}.{}", kVersionAndSourceHash, SLEEF_VERSION_MAJOR, SLEEF_VERSION_MINOR,
                     SLEEF_VERSION_PATCHLEVEL);
}

}  // namespace loomsplit::protocol
