#include "graph/constant.h"

#include <atomic>
#include <mutex>

#include "base/error.h"

namespace loomsplit {

struct Constant::State {
  std::shared_ptr<const StoredFile> file;
  uint64_t offset = 0;
  uint64_t size = 0;
  std::mutex fetching;
  std::atomic<bool> in_memory = false;
  Bytes data;
};

Constant::Constant(Bytes data) : state_(std::make_shared<State>()) {
  state_->size = data.size();
  state_->data = std::move(data);
  state_->in_memory = true;
}

Constant::Constant(std::shared_ptr<const StoredFile> file, uint64_t offset, uint64_t size)
    : state_(std::make_shared<State>()) {
  state_->file = std::move(file);
  state_->offset = offset;
  state_->size = size;
}

uint64_t Constant::size() const { return state_->size; }

std::optional<uint64_t> Constant::file_offset() const {
  return state_->file ? std::optional(state_->offset) : std::nullopt;
}

ByteView Constant::bytes() const {
  if (state_->in_memory) return state_->data;
  const std::lock_guard lock(state_->fetching);
  if (!state_->in_memory) state_->data = read(0, size());
  state_->in_memory = true;
  return state_->data;
}

Bytes Constant::read(uint64_t offset, uint64_t size) const {
  ensure(offset <= state_->size && size <= state_->size - offset, "a read goes past the end of a constant");
  if (state_->in_memory) return state_->data.substr(offset, size);
  Bytes range(size, '\0');
  state_->file->read(state_->offset + offset, range);
  return range;
}

}  // namespace loomsplit
