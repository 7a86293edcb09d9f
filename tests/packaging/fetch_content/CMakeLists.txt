# Builds the example against a git clone of flatlog. The caller sets FLATLOG_GIT_URL and FLATLOG_GIT_TAG.
cmake_minimum_required(VERSION 3.25)
project(fetch_content_test LANGUAGES CXX)

include(FetchContent)
FetchContent_Declare(flatlog GIT_REPOSITORY ${FLATLOG_GIT_URL} GIT_TAG ${FLATLOG_GIT_TAG} OVERRIDE_FIND_PACKAGE)
FetchContent_MakeAvailable(flatlog)

add_subdirectory(${flatlog_SOURCE_DIR}/examples/id_allocator id_allocator)
