#pragma once

#include "coordinator/scheduler/runs/log_order.h"

namespace loomsplit::coordinator {

/// Puts together the values of `ls.save` from the pieces that one attempt's workers have stored. From there on each is
/// an entry of a second log, whose data says where its tiles are. So it is shown as a logged value is: in order, once.
class SaveOrder {
 public:
  /// The quota bounds that log. `waiting_bytes` bounds those of its entries that wait here for earlier work.
  SaveOrder(const PlanPtr& plan, Log& saved, EarlyValues& early, uint64_t waiting_bytes)
      : plan_(plan), whole_(plan, saved, early, {waiting_bytes, /*is_for_waiting=*/true}) {}

  /// Gives the chunks of the value that this piece completes, if that is new.
  std::vector<store::ChunkRef> add(const protocol::LoggedValue& piece);
  /// As in `LogOrder`, for each piece.
  protocol::LogMarks take_marks();
  LogOrder& whole() { return whole_; }
  const LogOrder& whole() const { return whole_; }
  /// Those of the values that the log has yet to reach.
  void append_chunks(std::vector<store::ChunkRef>& chunks) const;

 private:
  PlanPtr plan_;
  LogOrder whole_;
  std::map<std::pair<NodeId, Path>, std::map<NodeId, StoredTile>> partial_;  ///< By the last piece's node.
};

}  // namespace loomsplit::coordinator
