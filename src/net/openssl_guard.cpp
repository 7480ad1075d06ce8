#include "net/openssl_guard.h"

#include <openssl/crypto.h>
#include <pthread.h>
#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>
#endif

namespace loomsplit::net {
namespace {

/// A fork goes before later guards, or busy threads would hold it up without end.
constexpr pthread_rwlock_t kUnlocked = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
pthread_rwlock_t fork_lock = kUnlocked;

/// The child's thread has another id than the one that locked it, and so can't unlock it.
void reset_in_child() {
#ifdef __SANITIZE_THREAD__
  __tsan_mutex_pre_unlock(&fork_lock, 0);
  __tsan_mutex_post_unlock(&fork_lock, 0);
#endif
  fork_lock = kUnlocked;
}

[[maybe_unused]] const int registered = pthread_atfork([] { pthread_rwlock_wrlock(&fork_lock); },
                                                       [] { pthread_rwlock_unlock(&fork_lock); }, reset_in_child);

/// OpenSSL takes a lock when a thread ends, unless it has been told before.
struct ThreadEnd {
  ~ThreadEnd() {
    pthread_rwlock_rdlock(&fork_lock);
    OPENSSL_thread_stop();
    pthread_rwlock_unlock(&fork_lock);
  }
};

}  // namespace

OpenSslGuard::OpenSslGuard() {
  thread_local const ThreadEnd thread_end;
  pthread_rwlock_rdlock(&fork_lock);
}

OpenSslGuard::~OpenSslGuard() { pthread_rwlock_unlock(&fork_lock); }

}  // namespace loomsplit::net
