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

# The product's files that contain deliberate bugs, compiled again with them. Linked first, these objects
# replace the libraries' own.
file(GLOB_RECURSE product_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.cc)
add_library(flatlog_mutations OBJECT)
foreach(source IN LISTS product_sources)
  file(STRINGS ${source} mutation_lines REGEX "is_mutation_active")
  if(mutation_lines)
    target_sources(flatlog_mutations PRIVATE ${source})
  endif()
endforeach()
flatlog_set_compile_options(flatlog_mutations)
target_compile_definitions(flatlog_mutations PUBLIC FLATLOG_MUTATIONS)
target_link_libraries(flatlog_mutations PUBLIC flatlog_server)

add_executable(flatlog_mutation_simulator main.cc)
flatlog_set_compile_options(flatlog_mutation_simulator)
target_link_libraries(flatlog_mutation_simulator PRIVATE flatlog_mutations flatlog_simulation CLI11::CLI11)
set_target_properties(flatlog_mutation_simulator PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

file(GLOB scenario_sources CONFIGURE_DEPENDS scenarios/*.cc)
add_executable(simulation_test ${scenario_sources})
flatlog_set_compile_options(simulation_test)
target_link_libraries(simulation_test PRIVATE flatlog_mutations flatlog_simulation GTest::gtest GTest::gmock)
gtest_discover_tests(simulation_test DISCOVERY_MODE PRE_TEST)
