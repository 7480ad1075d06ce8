#include "s3/account.h"

#include <toml++/toml.h>

#include "base/file.h"
#include "s3/link.h"

namespace loomsplit::s3 {
namespace {

std::string text_of(const toml::node& node) {
  require(node.is_string(), "line {}: expected a text in quotes", node.source().begin.line);
  return node.as_string()->get();
}

Account account_from(const toml::table& table) {
  Account account;
  const std::map<std::string_view, std::string*> texts{{"region", &account.server.region},
                                                       {"ca", &account.server.ca},
                                                       {"access_key", &account.keys.access_key},
                                                       {"secret_key", &account.keys.secret_key}};
  for (const auto& [name, node] : table) {
    if (name == "endpoints" && node.is_array()) {
      for (const toml::node& each : *node.as_array()) account.server.endpoints.push_back(text_of(each));
    } else if (name == "trusted_workers" && node.is_boolean()) {
      account.trusted_workers = node.as_boolean()->get();
    } else {
      require(
          texts.contains(name),
          "line {}: expected a list of endpoints, or region, ca, access_key or secret_key, or trusted_workers = true",
          node.source().begin.line);
      *texts.at(name) = text_of(node);
    }
  }
  require(account.server.ca.empty() || account.server.ca.starts_with('/'), "ca must be a full path");
  const Link checked(account.server);
  const Signer signer(account.server, account.keys);
  return account;
}

}  // namespace

Account read_account(const std::filesystem::path& file) {
  const Bytes text = read_file(file);
  try {
    return account_from(toml::parse(text));
  } catch (const toml::parse_error& error) {
    fail(ErrorKind::invalid, "{}: line {} is not TOML", file.string(), error.source().begin.line);
  } catch (const Error& error) {
    fail(ErrorKind::invalid, "{}: {}", file.string(), error.what());
  }
}

}  // namespace loomsplit::s3
