#pragma once

#include <memory>
#include <string>
#include <vector>

#include "tape/tape.h"

namespace loomsplit::tape {

/// Thrown when an operation fails the run.
struct Failure {
  NodeId node = 0;
  std::string cause;
};

/// A tape bound to this processor's kernels. It keeps no state between calls, so runs can share it.
class Program {
 public:
  /// The tape must outlive the program.
  explicit Program(const Tape& tape);

  /// `buffers` holds the block's inputs, then its outputs, each aligned to its dtype. `scratch` is aligned to 64.
  void run(char* const* buffers, char* scratch) const;

 private:
  const Tape* tape_;
  std::vector<std::unique_ptr<kernels::Kernel>> kernels_;  ///< One for each call.
};

}  // namespace loomsplit::tape
