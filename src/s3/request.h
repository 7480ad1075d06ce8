#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

namespace loomsplit::s3 {

/// Where an S3 server is. It holds no secret.
struct Server {
  /// "http://host[:port]" or "https://host[:port]", for each node that serves the same buckets. Requests are spread
  /// over them, and all bear the first one's name.
  std::vector<std::string> endpoints;
  std::string region = "us-east-1";
  std::string ca;  ///< A file with the authority of its certificates, if the system doesn't trust that.

  auto operator<=>(const Server&) const = default;
  void serialize(auto& archive) { archive(endpoints, region, ca); }
};

struct Object {
  std::string bucket, key;

  auto operator<=>(const Object&) const = default;
  void serialize(auto& archive) { archive(bucket, key); }
};

constexpr std::string_view kScheme = "s3://";

/// Reads "s3://BUCKET" or "s3://BUCKET/KEY", and validates it.
Object parse_object(std::string_view url);
std::string to_string(const Object& object);
/// Throws `invalid`, also for a step of `.`, `..` or nothing: some servers would resolve it, and so leave a prefix.
void validate(const Object& object);

/// What a signature allows. Whoever sends it chooses the body, unless a header has its checksum, and may add headers
/// such as `range`.
struct Request {
  std::string method;
  Object object;
  std::map<std::string, std::string> query;    ///< Not encoded.
  std::map<std::string, std::string> headers;  ///< In lower case.

  auto operator<=>(const Request&) const = default;
  void serialize(auto& archive) { archive(method, object, query, headers); }
};

/// Gives the path and query of a signed URL. It is called for each try, on many threads, and may throw.
using Sign = std::function<std::string(const Request& request)>;

}  // namespace loomsplit::s3
