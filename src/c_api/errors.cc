#include "c_api/errors.h"

#include "flatlog/subscriber.h"

namespace flatlog {

static_assert(sizeof(flatlog_error) == 2048);

void set_error(flatlog_error* error, flatlog_error_code code, std::string_view message) noexcept {
  if (error == nullptr) return;
  *error = {.code = code};
  message.copy(error->message, sizeof(error->message) - 1);
}

void store_current_exception(flatlog_error* error) noexcept {
  try {
    throw;
  } catch (const IndexNotRetained& exception) {
    set_error(error, FLATLOG_ERROR_NOT_RETAINED, exception.what());
    if (error != nullptr) error->first_available_index = exception.get_first_available_index();
  } catch (const IndexBeyondLog& exception) {
    set_error(error, FLATLOG_ERROR_INDEX_BEYOND_LOG, exception.what());
  } catch (const LogConflict& exception) {
    set_error(error, FLATLOG_ERROR_LOG_CONFLICT, exception.what());
  } catch (const ClusterUnavailable& exception) {
    set_error(error, FLATLOG_ERROR_UNAVAILABLE, exception.what());
  } catch (const std::exception& exception) {
    set_error(error, FLATLOG_ERROR_OTHER, exception.what());
  }
}

}  // namespace flatlog
