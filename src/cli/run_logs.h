// Printing the values of `ls.log`.
#pragma once

#include "cli/subcommand.h"
#include "reference/interpreter.h"

namespace loomsplit::cli {

/// Prints what the run has logged, and with `follow`, goes on until it ends.
void print_logs(const Context& context, const std::string& run, bool follow, const std::stop_token& stop);

/// Does the same for a run in this process.
class LogPrinter : public reference::Observer {
 public:
  LogPrinter(const Context& context, const Graph& graph) : context_(context), graph_(graph) {}

  void on_emit(NodeId id, const Path& path, ByteView value) override;

 private:
  const Context& context_;
  const Graph& graph_;
};

}  // namespace loomsplit::cli
