target_compile_definitions(flatlog_node PRIVATE FLATLOG_VERSION="${PROJECT_VERSION}")
