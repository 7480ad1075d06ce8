#pragma once

namespace loomsplit::coordinator::compiler {

/// The life of a compiler's process: does the jobs that come on the socket, one at a time, until that is closed.
void serve(int socket);

}  // namespace loomsplit::coordinator::compiler
