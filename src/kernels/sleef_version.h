#pragma once

#include <string>

namespace loomsplit::kernels {

/// Of the library that is loaded, such as "3.5.1". It may not be the one that was built against, and may round
/// otherwise.
const std::string& sleef_version();

}  // namespace loomsplit::kernels
