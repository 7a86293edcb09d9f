find_package(CLI11 REQUIRED)

file(GLOB simulation_sources CONFIGURE_DEPENDS *.cc)
list(FILTER simulation_sources EXCLUDE REGEX "(/main|_test)\\.cc$")
add_library(flatlog_simulation STATIC ${simulation_sources})
flatlog_set_compile_options(flatlog_simulation)
target_link_libraries(flatlog_simulation PUBLIC flatlog_server flatlog_test_support)

add_executable(flatlog_simulator main.cc)
flatlog_set_compile_options(flatlog_simulator)
target_link_libraries(flatlog_simulator PRIVATE flatlog_simulation CLI11::CLI11)
set_target_properties(flatlog_simulator PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

file(GLOB test_sources CONFIGURE_DEPENDS *_test.cc)
add_executable(simulation_test ${test_sources})
flatlog_set_compile_options(simulation_test)
target_link_libraries(simulation_test PRIVATE flatlog_simulation GTest::gtest_main GTest::gmock)
gtest_discover_tests(simulation_test DISCOVERY_MODE PRE_TEST)
