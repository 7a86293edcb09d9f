target_link_libraries(stream_test PRIVATE nlohmann_json::nlohmann_json)
target_compile_definitions(stream_test PRIVATE FLATLOG_STREAM_VECTORS="${PROJECT_SOURCE_DIR}/tests/vectors/stream.json")
target_link_libraries(stream_test PRIVATE flatlog_node)
