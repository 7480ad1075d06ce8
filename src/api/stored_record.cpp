#include "api/stored_record.h"

#include <regex>

namespace loomsplit::api {

std::string without_record_names(const std::string& text) {
  static const std::regex named("the record (?!scheduler/)[^ /]{1,200}/[^ ]{1,800} ");
  return std::regex_replace(text, named, "a record ");
}

}  // namespace loomsplit::api
