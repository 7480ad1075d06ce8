#include "launch/store_probe.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/parallel.h"
#include "store/node_set.h"
#include "store/requests.h"
#include "store/site/trouble.h"

namespace loomsplit::launch {
namespace {

Bytes ask(const Config& config, const store::NodeRef& node, const store::Request& request,
          Duration timeout = std::chrono::seconds(2)) {
  store::NodeSet nodes({node}, config.member_credentials(), {.timeout = timeout});
  return store::call(nodes, 0, store::encode_request(request), {});
}

bool holds_chunks(const Config& config, const store::NodeRef& node) {
  try {
    const auto standing = codec::decode<store::Standing>(ask(config, node, store::StandingRequest{}));
    if (!standing.serves) return standing.has_chunks;
    return !codec::decode<store::ChunkListing>(ask(config, node, store::ListRequest{})).digests.empty();
  } catch (const Error& error) {
    fail(ErrorKind::unavailable,
         "a new cluster starts once all storage nodes answer, since a silent one may hold data: {}", error.what());
  }
}

}  // namespace

void require_empty_store(const Config& config) {
  for (const store::NodeRef& node : config.storage_nodes()) {
    if (!holds_chunks(config, node)) continue;
    fail(ErrorKind::refused,
         "the storage node {} holds data, but no coordinator has its records. Are the disks mounted? To begin again "
         "with nothing, empty the data directory of every coordinator and storage node",
         node.name);
  }
}

std::filesystem::path store_directory(const Config& config) { return config.data / "store"; }

std::filesystem::path store_accept_file(const Config& config) { return config.data / "store.accept"; }

bool has_store(const Config& config) { return store::has_store(store_directory(config)); }

bool store_answers(const Config& config, const store::NodeRef& node) {
  try {
    ask(config, node, store::DirectoryRequest{});  // Only a coordinator may ping.
    return true;
  } catch (const Error&) {
    return false;
  }
}

void require_working_site(const Config& config, bool is_labelled) {
  if (config.site_store.location.empty()) {
    if (!is_labelled) return;
    fail(ErrorKind::unavailable, "data may be in the site's store, but {} has no [site_store]", config.name);
  }
  std::string failure;
  for (const store::NodeRef& node : config.storage_nodes()) {
    const auto report = codec::decode<store::SiteReport>(ask(config, node, store::SiteTroubleRequest{}));
    if (report.lacks_section() && !is_labelled) return;
    if (failure.empty() && !report.failure.empty())
      failure = fmt::format("storage node {}: {}", node.name, report.failure);
  }
  if (!failure.empty()) fail(ErrorKind::unavailable, "{}", failure);
}

void bid_stores_farewell(const Config& config) {
  std::vector<store::NodeRef> nodes = config.storage;
  if (config.coordinators.size() > 1) nodes.push_back(config.own_storage_node().value());
  parallel_for(nodes.size(), nodes.size(), [&](size_t index) {
    try {
      ask(config, nodes[index], store::FarewellRequest{}, std::chrono::milliseconds(500));
    } catch (const std::exception& error) {
      spdlog::debug("can't tell a storage node of the stop: {}", error.what());
    }
  });
}

}  // namespace loomsplit::launch
