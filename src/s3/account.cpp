#include "s3/account.h"

#include <toml++/toml.h>

#include <algorithm>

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
  const std::map<std::string_view, bool*> flags{{"trusted_workers", &account.trusted_workers},
                                                {"unchecked_http", &account.unchecked_http}};
  for (const auto& [name, node] : table) {
    if (name == "endpoints" && node.is_array()) {
      for (const toml::node& each : *node.as_array()) account.server.endpoints.push_back(text_of(each));
    } else if (flags.contains(name) && node.is_boolean()) {
      *flags.at(name) = node.as_boolean()->get();
    } else {
      require(texts.contains(name),
              "line {}: expected a list of endpoints, or region, ca, access_key or secret_key, or trusted_workers or "
              "unchecked_http = true",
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

bool is_unchecked(const Server& server) {
  return std::ranges::any_of(server.endpoints, [](const std::string& endpoint) {
    const net::Url url = net::parse_url(endpoint);
    return !url.tls && !net::is_loopback(url.address);
  });
}

bool lacks_word_on_http(const Account& account) { return is_unchecked(account.server) && !account.unchecked_http; }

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
