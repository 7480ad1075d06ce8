// Who may rely on whose bits. A cluster promises those of its client's `run_local`.
#pragma once

#include <string>
#include <string_view>

namespace loomsplit::reference {

/// The version, a "+", and a hash of all that decides `run_local`'s bits: the interpreter's sources and SLEEF's
/// version.
std::string this_release();

/// Throws `ErrorKind::refused`, naming both, unless their hashes are equal. Release 0.1.0 has none.
void require_same_bits(std::string_view client, std::string_view cluster);

}  // namespace loomsplit::reference
