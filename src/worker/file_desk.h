#pragma once

#include <atomic>

#include "files/reader.h"
#include "net/rpc.h"
#include "protocol/file_errands.h"
#include "store/client.h"

namespace loomsplit::worker {

/// Does coordinators' errands with users' files, on threads of its own.
class FileDesk {
 public:
  FileDesk(files::Machine machine, store::Client& store, const std::string& host, const net::Credentials& credentials);
  ~FileDesk() { is_closing_ = true; }

  const net::Address& address() const { return server_.address(); }

 private:
  Bytes serve(ByteView request, bool from_coordinator);
  files::Tiling carry_out(const files::Access& access, const protocol::errand::Describe& task);
  protocol::errand::HashTiles::Answer carry_out(const files::Access& access, const protocol::errand::HashTiles& task);
  protocol::SealedBlob carry_out(const files::Access& access, const protocol::errand::Copy& task);
  Bytes carry_out(const files::Access& access, const protocol::errand::ReadBox& task);
  std::monostate carry_out(const files::Access& access, const protocol::errand::ExpectVersions& task);
  std::monostate carry_out(const files::Access& access, const protocol::errand::TendOutputs& task);
  files::Stamp carry_out(const files::Access& access, const protocol::errand::StampBox& task);
  protocol::errand::Look::Answer carry_out(const files::Access& access, const protocol::errand::Look& task);
  files::Reader open(const files::Access& access, const files::Reference& reference);

  const files::Machine machine_;
  store::Client& store_;
  std::atomic<bool> is_closing_ = false;
  const files::Check check_ = [this] {
    if (is_closing_) fail(ErrorKind::unavailable, "the worker is stopping");
  };
  net::RpcServer server_;
};

}  // namespace loomsplit::worker
