#include "kernels/sleef_version.h"

#include <dlfcn.h>
#include <sleef.h>

#include <filesystem>

#include "base/error.h"

namespace loomsplit::kernels {

// SLEEF has no call for this, but its file's name ends in it.
const std::string& sleef_version() {
  static const std::string version = [] {
    Dl_info library{};
    ensure(dladdr(reinterpret_cast<void*>(&Sleef_sin_u10), &library) != 0, "SLEEF is not among the loaded libraries");
    const std::string name = std::filesystem::canonical(library.dli_fname).filename();
    return name.substr(name.find(".so.") + 4);
  }();
  return version;
}

}  // namespace loomsplit::kernels
