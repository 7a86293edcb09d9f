// Converts exceptions to flatlog_error.
#pragma once

#include <string_view>

#include "flatlog/flatlog.h"

namespace flatlog {

// Truncates `message` if necessary. `error` may be null.
void set_error(flatlog_error* error, flatlog_error_code code, std::string_view message) noexcept;

// Call inside a catch block.
void store_current_exception(flatlog_error* error) noexcept;

}  // namespace flatlog
