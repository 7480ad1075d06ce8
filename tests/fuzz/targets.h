// The parsers that are fuzzed. docs/contributors/testing.md says what each target does.
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace loomsplit::fuzz {

struct Target {
  std::string_view name;
  /// Throws an `Error` if the parser refuses the input.
  void (*parse)(ByteView input);
  /// Inputs that it takes, made by the project's own encoders.
  std::vector<Bytes> (*seeds)();
};

extern const Target kGraph, kOperation, kPackets, kResume, kFrames, kMessages, kProtocol, kRecords, kStore, kNpy, kNpz;
inline const std::array kTargets{&kGraph,    &kOperation, &kPackets, &kResume, &kFrames, &kMessages,
                                 &kProtocol, &kRecords,   &kStore,   &kNpy,    &kNpz};

/// Returns whether the input was taken. Any exception but a clean refusal is a bug, and is let through.
bool try_input(const Target& target, ByteView input);

/// Takes a byte off the front, for a target to choose by. Gives 0 if there is none.
uint8_t take_byte(ByteView& input);

}  // namespace loomsplit::fuzz
