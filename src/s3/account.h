#pragma once

#include <filesystem>

#include "s3/signer.h"

namespace loomsplit::s3 {

struct Account {
  Server server;
  Keys keys;
  bool trusted_workers = false;  ///< The admin's word that they may read all that the keys can.
};

/// From a TOML file with the names of their members. Throws `invalid`, and quotes no key.
Account read_account(const std::filesystem::path& file);

}  // namespace loomsplit::s3
