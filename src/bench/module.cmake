target_link_libraries(flatlog_bench PUBLIC nlohmann_json::nlohmann_json
                      PRIVATE flatlog_allocation_counter tomlplusplus::tomlplusplus)
