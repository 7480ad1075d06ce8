// The web page. Its files are the same for everyone and hold no data: the page gets that from the API.
#pragma once

#include <span>
#include <string_view>

namespace loomsplit::api {

struct PageFile {
  std::string_view name;
  std::string_view text;
};

/// The folder web/, as it was when the program was built.
std::span<const PageFile> page_files();

}  // namespace loomsplit::api
