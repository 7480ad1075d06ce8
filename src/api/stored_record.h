// The API's records in etcd are JSON objects with a version.
#pragma once

#include "api/json.h"

namespace loomsplit::api {

constexpr int kRecordVersion = 1;

inline Bytes encode_record(Json record) {
  record["version"] = kRecordVersion;
  return to_text(record);
}

inline Json decode_record(ByteView stored) {
  Json record = parse_object(stored);
  const int version = field<int>(record, "version");
  if (version > kRecordVersion) {
    fail(ErrorKind::unavailable, "a record has version {}, and this coordinator reads only up to {}: upgrade it",
         version, kRecordVersion);
  }
  record.erase("version");
  return record;
}

/// For those who aren't admins. The scheduler's keys hold only ids, and any other may be a damaged one of ours.
std::string without_record_names(const std::string& text);

}  // namespace loomsplit::api
