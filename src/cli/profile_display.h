#pragma once

#include <string>

#include "client/transfer.h"

namespace loomsplit::cli {

std::string format_profile(const client::Json& profile);

}  // namespace loomsplit::cli
