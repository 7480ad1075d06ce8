// The configuration as TOML.
#pragma once

#include "launch/config.h"

namespace loomsplit::launch {

/// Makes the file's relative paths absolute, from its own folder. Throws `invalid`, naming the file and the key, for
/// anything that is wrong or unknown.
Config read_config(const std::filesystem::path& file);

std::string config_text(const Config& config);
/// Only its `[voter]`, which may be appended to a file.
std::string voter_section(const Config& config);
void write_config(const std::filesystem::path& file, const Config& config);

}  // namespace loomsplit::launch
