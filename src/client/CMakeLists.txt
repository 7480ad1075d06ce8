# It comes after the API because it reads and writes the same JSON forms, in api/json.h.
loomsplit_library(client loomsplit_api loomsplit_arrays absl::cleanup)
