// The API's keys in etcd that say whose a token is. The scheduler writes them.
#pragma once

#include "base/bytes.h"

namespace loomsplit::coordinator {

inline const Bytes kUsersPrefix = "api/users/", kTokensPrefix = "api/tokens/";
/// Gets a new random value with each change of those, except from release 0.4.1 or earlier.
inline const Bytes kUsersVersionKey = "api/users-version";

}  // namespace loomsplit::coordinator
