target_compile_definitions(flatlog_replica PRIVATE FLATLOG_VERSION="${PROJECT_VERSION}")
