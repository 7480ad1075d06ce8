// Runs, workers and transfers, as people read them.
#pragma once

#include <string>
#include <vector>

#include "client/transfer.h"

namespace loomsplit::cli {

/// One line on standard error that is redrawn, and erased at the end. It shows only on a terminal.
class ProgressLine {
 public:
  ProgressLine();
  ~ProgressLine() { show(""); }

  bool is_visible() const { return visible_; }
  void show(const std::string& text);
  /// Draws a bar for the transfer.
  client::TransferOptions follow(std::string verb, std::stop_token stop);

 private:
  bool visible_;
};

/// A JSON value as one safe line: "-" for null, and no control characters.
std::string cell(const client::Json& value);
std::string format_bytes(uint64_t bytes);
std::string format_date(const client::Json& seconds_since_1970);

/// The first row is the heading.
using Table = std::vector<std::vector<std::string>>;
std::string format_table(const Table& rows);

std::string status_line(const client::Json& status);
std::string format_status(const client::Json& status);
std::string format_report(const client::Json& report);

}  // namespace loomsplit::cli
