// Who may read or write a copy of a checkpoint. A worker tells its shelf's secret to schedulers alone, and they give
// passes to the workers that they name. A pass is good for one use of one copy on one shelf.
#pragma once

#include "protocol/to_scheduler.h"
#include "protocol/to_worker.h"

namespace loomsplit::protocol {

enum class ShelfUse : uint8_t { read, write };

ShelfPass pass_to(const Hello& keeper, ShelfUse use, const CopyId& copy);
/// Takes the same time however wrong the seal is.
bool is_sealed(const store::Digest& seal, const store::Digest& secret, ShelfUse use, const CopyId& copy);

}  // namespace loomsplit::protocol
