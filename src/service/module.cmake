# Beast consists of headers, so the installed library does not depend on Boost.
find_path(FLATLOG_BEAST_INCLUDE_DIRECTORY boost/beast/http.hpp REQUIRED)
target_include_directories(flatlog_service SYSTEM PRIVATE ${FLATLOG_BEAST_INCLUDE_DIRECTORY})
