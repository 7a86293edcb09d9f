find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)
include(GoogleTest)

# Simulated disk, network and clock, included as "support/<name>.h".
file(GLOB support_sources CONFIGURE_DEPENDS support/*.cc)
add_library(flatlog_test_support STATIC ${support_sources})
flatlog_set_compile_options(flatlog_test_support)
target_include_directories(flatlog_test_support PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(flatlog_test_support PUBLIC flatlog_os flatlog_allocation_counter)
include(support/module.cmake OPTIONAL)

# unit/<module>/*.cc becomes the executable <module>_test.
file(GLOB unit_directories CONFIGURE_DEPENDS LIST_DIRECTORIES true unit/*)
foreach(unit_directory IN LISTS unit_directories)
  cmake_path(GET unit_directory FILENAME module)
  file(GLOB sources CONFIGURE_DEPENDS ${unit_directory}/*.cc)
  add_executable(${module}_test ${sources})
  flatlog_set_compile_options(${module}_test)
  target_link_libraries(${module}_test PRIVATE flatlog_${module} flatlog_test_support GTest::gtest_main GTest::gmock
                                               rapidcheck)
  include(${unit_directory}/module.cmake OPTIONAL)
  gtest_discover_tests(${module}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endforeach()

# Compiled here so that the linters see them. scripts/test_packages.sh builds and runs them as a user would.
file(GLOB example_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/examples/*/*.cc)
add_library(flatlog_examples OBJECT ${example_sources})
flatlog_set_compile_options(flatlog_examples)
target_link_libraries(flatlog_examples PRIVATE flatlog::server)

# Only for the linters' compile database. Each script in open_bugs compiles the programs that it needs.
file(GLOB open_bug_sources CONFIGURE_DEPENDS open_bugs/*/*.cc)
add_library(flatlog_open_bug_programs OBJECT EXCLUDE_FROM_ALL ${open_bug_sources})
flatlog_set_compile_options(flatlog_open_bug_programs)
target_link_libraries(flatlog_open_bug_programs PRIVATE flatlog::server)

foreach(directory simulation cluster fuzz benchmark)
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${directory}/CMakeLists.txt)
    add_subdirectory(${directory})
  endif()
endforeach()
target_compile_definitions(cluster_test PRIVATE FLATLOG_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
