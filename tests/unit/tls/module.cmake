find_package(nlohmann_json REQUIRED)
target_link_libraries(tls_test PRIVATE nlohmann_json::nlohmann_json)
target_compile_definitions(tls_test PRIVATE FLATLOG_DATAGRAM_VECTORS="${PROJECT_SOURCE_DIR}/tests/vectors/datagram.json")
