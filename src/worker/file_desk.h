#pragma once

#include "net/rpc.h"
#include "store/client.h"
#include "worker/errand_turns.h"

namespace loomsplit::worker {

/// Does coordinators' errands with users' files, on threads of its own.
class FileDesk {
 public:
  FileDesk(files::Machine machine, store::Client& store, const std::string& host, const net::Credentials& credentials);

  const net::Address& address() const { return server_.address(); }

 private:
  Bytes serve(ByteView request, bool from_coordinator, const std::stop_token& left);

  const files::Machine machine_;
  store::Client& store_;
  ErrandTurns turns_;
  net::RpcServer server_;
};

}  // namespace loomsplit::worker
