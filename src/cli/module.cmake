find_package(CLI11 REQUIRED)
find_library(CSV_LIBRARY csv REQUIRED)
target_link_libraries(flatlog_cli PUBLIC CLI11::CLI11 nlohmann_json::nlohmann_json PRIVATE ${CSV_LIBRARY})

add_executable(flatlog ${CMAKE_CURRENT_LIST_DIR}/main.cc)
flatlog_set_compile_options(flatlog)
target_compile_definitions(flatlog PRIVATE FLATLOG_VERSION="${PROJECT_VERSION}")
target_link_libraries(flatlog PRIVATE flatlog_cli)
set_target_properties(flatlog PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_executable(flatlog-events ${CMAKE_CURRENT_LIST_DIR}/events/main.cc)
flatlog_set_compile_options(flatlog-events)
target_link_libraries(flatlog-events PRIVATE flatlog_cli flatlog_history)
set_target_properties(flatlog-events PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
