#include "fuzz/targets.h"

#include "base/error.h"

namespace loomsplit::fuzz {

bool try_input(const Target& target, ByteView input) {
  try {
    target.parse(input);
    return true;
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::internal) throw;
    return false;
  }
}

uint8_t take_byte(ByteView& input) {
  if (input.empty()) return 0;
  const uint8_t byte = input.front();
  input.remove_prefix(1);
  return byte;
}

}  // namespace loomsplit::fuzz
