target_link_libraries(client_test PRIVATE flatlog_provision nlohmann_json::nlohmann_json)
target_compile_definitions(client_test
                           PRIVATE FLATLOG_PROTOCOL_VECTORS="${PROJECT_SOURCE_DIR}/tests/vectors/protocol.json")
