cmake_minimum_required(VERSION 3.25)
project(flatlog VERSION 0.4.0 LANGUAGES CXX)

include(CMakeDependentOption)
option(FLATLOG_BUILD_SERVER "Build the server and the executable, not only the client libraries" ON)
option(FLATLOG_BUILD_JAVA "Build flatlog.jar; needs a JDK" OFF)
cmake_dependent_option(FLATLOG_BUILD_TESTS "Build the tests" ${PROJECT_IS_TOP_LEVEL} FLATLOG_BUILD_SERVER OFF)
option(FLATLOG_INSTALL "Add the install and package rules" ${PROJECT_IS_TOP_LEVEL})
option(FLATLOG_BUILD_FUZZERS "Link the libFuzzer targets; needs clang" OFF)

if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "The build type" FORCE)
endif()

include(cmake/Dependencies.cmake)
include(cmake/Modules.cmake)

# A module can include only the modules that it lists, and their dependencies. Those after PRIVATE are not
# passed on, which keeps the Linux back ends out of `node`.
flatlog_add_module(base)
flatlog_add_module(protocol base)
flatlog_add_module(io protocol)
flatlog_add_module(os io)
flatlog_add_module(tls os)
flatlog_add_module(net tls)
flatlog_add_module(storage io)
flatlog_add_module(session protocol)
flatlog_add_module(config io PRIVATE os)
flatlog_add_module(client config net)
flatlog_add_module(stream storage session config PRIVATE client)
flatlog_add_module(archive session os)
flatlog_add_module(ledger base)
flatlog_add_module(audit stream archive client ledger)
flatlog_add_module(c_api PRIVATE audit client stream ledger)
flatlog_make_libraries_position_independent()

# The public targets, which have the same names in the installed package.
flatlog_name_target(flatlog_client client)
flatlog_name_target(flatlog_stream subscriber)
flatlog_name_target(flatlog_audit audit)
flatlog_name_target(flatlog_ledger ledger)
flatlog_name_target(flatlog_shared c)

# What `cmake --install` and cpack need.
add_custom_target(flatlog_installable DEPENDS flatlog_shared)

if(FLATLOG_BUILD_SERVER)
  flatlog_add_module(raft protocol)
  flatlog_add_module(disk os)
  flatlog_add_module(node raft stream)
  flatlog_add_module(provision node disk tls)
  flatlog_add_module(runtime provision client)
  flatlog_add_module(bench provision client ledger)
  flatlog_add_module(backup archive provision client)
  flatlog_add_module(operations backup client)
  flatlog_add_module(json ledger)
  flatlog_add_module(service config net)
  flatlog_add_module(events audit json)
  flatlog_add_module(kafka events service)
  flatlog_add_module(event_server kafka PRIVATE disk)
  flatlog_add_module(history event_server)
  flatlog_add_module(cli runtime operations bench audit json service)

  flatlog_name_target(flatlog_runtime server)
  flatlog_name_target(flatlog_backup backup)
  flatlog_name_target(flatlog_event_server events)
  add_executable(flatlog::flatlog ALIAS flatlog)
  add_dependencies(flatlog_installable flatlog flatlog-events flatlog_event_server)
endif()

if(FLATLOG_BUILD_JAVA)
  add_subdirectory(clients/java)
  add_dependencies(flatlog_installable flatlog_jar)
endif()

# Inside another project, only the targets that it links are built.
if(NOT PROJECT_IS_TOP_LEVEL AND NOT FLATLOG_INSTALL AND NOT FLATLOG_BUILD_TESTS)
  set_property(DIRECTORY PROPERTY EXCLUDE_FROM_ALL ON)
endif()

if(FLATLOG_INSTALL)
  include(cmake/Install.cmake)
endif()

if(FLATLOG_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
