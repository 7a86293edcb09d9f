target_link_libraries(ledger_test PRIVATE flatlog_session nlohmann_json::nlohmann_json)
target_compile_definitions(ledger_test PRIVATE FLATLOG_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
