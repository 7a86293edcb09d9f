find_package(tomlplusplus REQUIRED)
target_link_libraries(config_test PRIVATE tomlplusplus::tomlplusplus)
target_compile_definitions(config_test
                           PRIVATE FLATLOG_CONFIGURATION_REFERENCE="${PROJECT_SOURCE_DIR}/docs/reference/configuration.md")
target_link_libraries(config_test PRIVATE flatlog_provision)
