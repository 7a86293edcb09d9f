target_link_libraries(flatlog_bench PUBLIC nlohmann_json::nlohmann_json PRIVATE tomlplusplus::tomlplusplus)
