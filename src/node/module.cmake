target_compile_definitions(flatlog_node PRIVATE FLATLOG_VERSION="${PROJECT_VERSION}")
# Programs that link the archives without CMake name this file.
set_target_properties(flatlog_node PROPERTIES OUTPUT_NAME flatlog_replica)
