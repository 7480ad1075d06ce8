#pragma once

#include <string>

#include "base/lane.h"

namespace loomsplit::files {

/// The storage of a user's file fails or is silent. That may pass, and another machine may fare better.
struct Outage : StorageOutage {
  Outage(std::string its_name, std::string its_path, const std::string& message)
      : StorageOutage(std::move(its_name), message), path(std::move(its_path)) {}

  std::string path;  ///< Of the file.
};

}  // namespace loomsplit::files
