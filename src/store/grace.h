#pragma once

#include <cstdint>

namespace loomsplit::store {

/// For how long a chunk that was just put, or just found present, is safe from collection with nothing referring to it.
/// Whoever records a reference to a chunk must do so within that time, unless another reference outlives the recording.
enum class Grace : uint8_t {
  brief,     ///< A minute: checkpoint pieces.
  lasting,   ///< An hour: graphs, inputs and results.
  extended,  ///< Two days: the API's receipts for what users have sent.
};

/// Names one writing of one checkpoint. A chunk that nobody else has put or asked for goes when its claims are
/// released.
using Claim = uint64_t;
constexpr Claim kNoClaim = 0;

}  // namespace loomsplit::store
