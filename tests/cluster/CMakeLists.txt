# Tests that run real flatlog processes. Each *_test.cc is part of cluster_test.
add_library(flatlog_cluster_harness STATIC test_cluster.cc)
flatlog_set_compile_options(flatlog_cluster_harness)
target_include_directories(flatlog_cluster_harness PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(flatlog_cluster_harness PUBLIC FLATLOG_EXECUTABLE="$<TARGET_FILE:flatlog>"
                                                   PRIVATE FLATLOG_TEST_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}")
target_link_libraries(flatlog_cluster_harness PUBLIC flatlog_provision flatlog_client flatlog_ledger nlohmann_json::nlohmann_json
                                                     GTest::gmock)

function(add_embedded_server name snapshot_error)
  add_executable(${name} embedded_server.cc)
  flatlog_set_compile_options(${name})
  target_compile_definitions(${name} PRIVATE FLATLOG_SNAPSHOT_ERROR=${snapshot_error})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE flatlog::server flatlog_ledger)
endfunction()
add_embedded_server(embedded_server 0)
add_embedded_server(changed_embedded_server 1)
add_embedded_server(initial_embedded_server 2)

# The executable with the deliberate bugs of tests/simulation/mutations.
add_executable(flatlog_mutation_server ${PROJECT_SOURCE_DIR}/src/cli/main.cc)
flatlog_set_compile_options(flatlog_mutation_server)
target_compile_definitions(flatlog_mutation_server PRIVATE FLATLOG_VERSION="${PROJECT_VERSION}")
target_link_libraries(flatlog_mutation_server PRIVATE flatlog_mutations flatlog_cli)

file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
add_executable(cluster_test ${sources})
flatlog_set_compile_options(cluster_test)
target_link_libraries(cluster_test PRIVATE flatlog_cluster_harness flatlog_events flatlog_operations flatlog_bench GTest::gtest_main)
target_compile_definitions(cluster_test PRIVATE FLATLOG_EMBEDDED_SERVER="$<TARGET_FILE:embedded_server>"
                                                FLATLOG_CHANGED_SERVER="$<TARGET_FILE:changed_embedded_server>"
                                                FLATLOG_INITIAL_SERVER="$<TARGET_FILE:initial_embedded_server>"
                                                FLATLOG_MUTATION_SERVER="$<TARGET_FILE:flatlog_mutation_server>")
add_dependencies(cluster_test flatlog embedded_server changed_embedded_server initial_embedded_server
                 flatlog_mutation_server)
gtest_discover_tests(cluster_test DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES PROPERTIES LABELS cluster TIMEOUT 300)
