// What is read from etcd, and the transactions that change it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace loomsplit::state {

/// Counts the changes to the whole key space. Each transaction that writes has its own.
using Revision = int64_t;

/// The bounds on one transaction that `loomsplit` gives its etcd: on each of its three lists, and on its bytes.
inline constexpr size_t max_transaction_operations = 1024;
inline constexpr size_t max_transaction_bytes = 8 << 20;

struct Entry {
  Bytes key;
  Bytes value;
  Revision modified = 0;

  bool operator==(const Entry&) const = default;
};

/// The keys from `begin` up to but not including `end`. An empty `end` means the one key `begin`.
struct KeyRange {
  Bytes begin;
  Bytes end;

  static KeyRange with_prefix(Bytes prefix);
};

/// The condition that a key was last written at `revision`; 0 stands for a key that is absent.
struct Compare {
  Bytes key;
  Revision revision = 0;

  static Compare modified_at(Bytes key, Revision revision) { return {std::move(key), revision}; }
  static Compare absent(Bytes key) { return modified_at(std::move(key), 0); }
};

struct TransactionOp {
  enum class Kind : uint8_t { get, put, erase };
  Kind kind = Kind::get;
  Bytes key;
  Bytes value;

  static TransactionOp get(Bytes key) { return {Kind::get, std::move(key), {}}; }
  static TransactionOp put(Bytes key, Bytes value) { return {Kind::put, std::move(key), std::move(value)}; }
  static TransactionOp erase(Bytes key) { return {Kind::erase, std::move(key), {}}; }
};

/// Atomically does `then` if all of `when` hold, and `otherwise` if not. A list may write each key only once.
struct Transaction {
  std::vector<Compare> when;
  std::vector<TransactionOp> then;
  std::vector<TransactionOp> otherwise;
  /// A key that `then` gives a value which no other transaction does. If it only writes, that alone shows its success.
  std::optional<Bytes> proof;
};

struct Outcome {
  bool succeeded = false;                   ///< Whether all of `when` held.
  Revision revision = 0;                    ///< After the transaction: the `modified` of whatever it wrote.
  std::vector<std::optional<Entry>> reads;  ///< One for each `get` in the list that was done.
};

}  // namespace loomsplit::state
