// The inputs that a run's record shows, for people to tell runs apart.
#pragma once

#include <span>

#include "api/json.h"
#include "coordinator/records.h"

namespace loomsplit::api {

/// By input: the file, upload or earlier output that it names. Empty for one that came with the request.
using Sources = std::map<std::string, std::string>;

/// `inputs` is a request's object of that name, which has been checked.
Sources sources_in(const Json& inputs);

struct RequestSources {
  Sources shared;
  std::vector<Sources> own;  ///< For each run. They replace the shared ones.
};

/// Sets `small_inputs` for the runs of one request: small values that came with it, and sources. Those that vary go
/// first. If others are too large or don't fit, a last entry with no name has their number.
void show_inputs(std::span<coordinator::Submission> runs, const std::map<store::ChunkRef, Bytes>& enclosed,
                 const RequestSources& sources);

}  // namespace loomsplit::api
