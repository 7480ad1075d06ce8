// Compares one etcd member's copy of the records with the others'. etcd's own check stops the whole cluster when it
// finds a difference, and doesn't say whose copy is wrong.
#pragma once

#include "state/etcd.h"

namespace loomsplit::state {

struct Finding {
  enum Kind : uint8_t {
    sound,     ///< A majority has the same records.
    unknown,   ///< Too few answer to tell.
    silent,    ///< It doesn't answer, though a majority does.
    disputed,  ///< Copies differ, or all are damaged, and nothing shows which is right.
    wrong,     ///< A checksum fails, and another copy has none that does. Or only its `Bookkeeping` is outvoted.
    outvoted,  ///< An intact majority has other records. These may be damaged, or hold changes that it has lost.
  };
  Kind kind = sound;
  std::string detail;
  size_t sound_records = 0;
  std::vector<net::Address> intact;  ///< If it is `wrong`: the members in which no damage was seen.
};

/// Audits the first of the endpoints, which must be all members. It reads every record, while writes go on. A
/// compaction at the wrong moment can make a copy look `outvoted` once.
Finding audit(const EtcdOptions& options);

}  // namespace loomsplit::state
