// How a run knows its own output in a folder: by an extended attribute, or where there are none, by the microseconds of
// its time of modification. One file in a million has those by chance, so whoever asks must compare the bytes too.
#pragma once

#include "base/file.h"

namespace loomsplit::files {

/// A repeat changes nothing.
void try_to_sign(const Descriptor& file, const std::string& signature);
bool has_attribute(const Descriptor& file);
bool bears_signature(const Descriptor& file, const std::string& signature);

}  // namespace loomsplit::files
