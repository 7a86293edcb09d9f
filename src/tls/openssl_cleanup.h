// OpenSSL's exit handler frees its global state, although other threads and later exit handlers still need it. Loading
// this file's object disables that handler, unless the process has used OpenSSL before, as it may have before a dlopen.
#pragma once

#include "base/fork_lock.h"

namespace flatlog {

// Call before the first use of OpenSSL. Throws Error if its cleanup has started.
void register_openssl_use();

// Returns whether this library uses OpenSSL, and its cleanup has started. No thread may call OpenSSL then.
bool has_openssl_cleanup_started();

// Held by a thread while it may take OpenSSL's locks. A fork waits for it, and so does a cleanup that runs
// nevertheless. Check has_openssl_cleanup_started once it is held.
using OpensslCleanupGuard = ForkLock<struct OpensslTag, 2 * kSecond>;

}  // namespace flatlog
