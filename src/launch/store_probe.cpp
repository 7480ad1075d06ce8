#include "launch/store_probe.h"

#include "base/codec.h"
#include "store/node_set.h"
#include "store/requests.h"

namespace loomsplit::launch {
namespace {

Bytes ask(const Config& config, const store::NodeRef& node, const store::Request& request) {
  store::NodeSet nodes({node}, config.member_credentials(), {.timeout = std::chrono::seconds(2)});
  return store::call(nodes, 0, store::encode_request(request), {});
}

store::ChunkListing first_chunks(const Config& config, const store::NodeRef& node) {
  try {
    return codec::decode<store::ChunkListing>(ask(config, node, store::ListRequest{}));
  } catch (const Error& error) {
    fail(ErrorKind::unavailable,
         "a new cluster starts once all storage nodes answer, since a silent one may hold data: {}", error.what());
  }
}

}  // namespace

void require_empty_store(const Config& config) {
  for (const store::NodeRef& node : config.storage_nodes()) {
    if (first_chunks(config, node).digests.empty()) continue;
    fail(ErrorKind::refused,
         "the storage node {} holds data, but no coordinator has its records. Are the disks mounted? To begin again "
         "with nothing, empty the data directory of every coordinator and storage node",
         node.name);
  }
}

std::filesystem::path store_directory(const Config& config) { return config.data / "store"; }

std::filesystem::path store_made_mark(const Config& config) { return config.data / "store.made"; }

bool has_store(const Config& config) { return std::filesystem::exists(store_directory(config) / "chunks"); }

bool store_answers(const Config& config, const store::NodeRef& node) {
  try {
    ask(config, node, store::DirectoryRequest{});  // Only a coordinator may ping.
    return true;
  } catch (const Error&) {
    return false;
  }
}

bool store_has_its_disk(const Config& config, const store::NodeRef& node) {
  try {
    ask(config, node, store::ReadRequest{});  // Only a node with its disk can say that it has no such chunk.
    return true;
  } catch (const Error& error) {
    return error.kind() == ErrorKind::not_found;
  }
}

}  // namespace loomsplit::launch
