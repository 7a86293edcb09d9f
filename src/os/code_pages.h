#pragma once

namespace flatlog {

// Maps the pages of the executable and of all loaded libraries, so that rarely executed code, such as an error
// path, does not fault on a hot thread. Thread-safe.
void populate_code_pages();

}  // namespace flatlog
