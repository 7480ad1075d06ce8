#pragma once

#include <filesystem>

#include "s3/signer.h"

namespace loomsplit::s3 {

struct Account {
  Server server;
  Keys keys;
  bool trusted_workers = false;  ///< The admin's word that they may read all that the keys can.
  bool unchecked_http = false;   ///< The admin's word that arrays may be read though `is_unchecked`.
};

/// Whether an answer could come from another machine without TLS. S3 has no checksum for a range, and damage that is
/// the same in each answer looks like another object.
bool is_unchecked(const Server& server);
/// Whether it is so, and the admin hasn't accepted that.
bool lacks_word_on_http(const Account& account);

constexpr std::string_view kHttpIsUnchecked =
    "over http to another machine, damage to an array that is read from S3 can go unnoticed";
constexpr std::string_view kHowToAcceptHttp = "use https, or add `unchecked_http = true` to the file of S3 keys";

/// From a TOML file with the names of their members. Throws `invalid`, and quotes no key.
Account read_account(const std::filesystem::path& file);

}  // namespace loomsplit::s3
