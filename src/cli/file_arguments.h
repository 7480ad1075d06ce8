// Arguments that name files which the workers read or write.
#pragma once

#include <optional>
#include <stop_token>

#include "arrays/npy.h"
#include "cli/subcommand.h"

namespace loomsplit::cli {

/// The API's form of file:PATH[#DATASET] or copy:PATH[#DATASET]. Nothing for other text.
std::optional<Json> parse_file_input(std::string_view text);
/// Reads them on this machine, all as they were at one moment.
arrays::Arrays read_file_inputs(const std::map<std::string, files::Reference>& inputs, const std::stop_token& stop);

/// The API's form of each NAME=PATH.
Json parse_file_outputs(const std::vector<std::string>& specifications);

/// Outputs that a run on this machine writes as a cluster would.
class LocalFileOutputs {
 public:
  /// Throws unless each can be written.
  LocalFileOutputs(const Json& paths, const Graph& graph);

  /// Takes them out of `outputs`, and lists them as the API does.
  Json write(arrays::Arrays& outputs) const;

 private:
  std::map<std::string, files::Destination> destinations_;
};

}  // namespace loomsplit::cli
