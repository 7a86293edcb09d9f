# Applies the project's language standard and warnings to `target`.
function(flatlog_set_compile_options target)
  target_compile_features(${target} PUBLIC cxx_std_20)
  target_compile_options(${target} PRIVATE -Wall -Wextra -Wshadow -Wno-missing-field-initializers)
  # Without it, a prefetch for writing obtains the line in shared state, and the store still waits for ownership.
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
    target_compile_options(${target} PRIVATE -mprfchw -fno-tree-slp-vectorize)
  endif()
endfunction()

# Adds src/<name> as the library flatlog_<name>, which depends on the modules in ARGN. The include
# path has one link per module, so that including a module that is not a dependency fails the build.
# src/<name>/module.cmake, if present, adds external libraries and executables.
function(flatlog_add_module name)
  set(source_directory ${PROJECT_SOURCE_DIR}/src/${name})
  set(include_directory ${PROJECT_BINARY_DIR}/modules/${name})
  file(MAKE_DIRECTORY ${include_directory})
  file(CREATE_LINK ${source_directory} ${include_directory}/${name} SYMBOLIC)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${source_directory}/*.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  if(NOT sources)
    file(CONFIGURE OUTPUT ${include_directory}/empty.cc CONTENT "")
    set(sources ${include_directory}/empty.cc)
  endif()
  add_library(flatlog_${name} STATIC ${sources})
  flatlog_set_compile_options(flatlog_${name})
  target_include_directories(flatlog_${name} PUBLIC $<BUILD_INTERFACE:${include_directory}>
                                                    $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
  list(TRANSFORM ARGN PREPEND flatlog_ REGEX "^[a-z]")
  target_link_libraries(flatlog_${name} PUBLIC ${ARGN})
  include(${source_directory}/module.cmake OPTIONAL)
endfunction()

# Makes the library `target` available as flatlog::<name>.
function(flatlog_name_target target name)
  add_library(flatlog::${name} ALIAS ${target})
  set_target_properties(${target} PROPERTIES EXPORT_NAME ${name})
endfunction()

# Lets the modules that have been added so far be linked into a shared library. Their functions are still inlined.
function(flatlog_make_libraries_position_independent)
  get_directory_property(targets BUILDSYSTEM_TARGETS)
  list(REMOVE_ITEM targets flatlog_allocation_counter)
  foreach(target IN LISTS targets)
    set_target_properties(${target} PROPERTIES POSITION_INDEPENDENT_CODE ON)
    target_compile_options(${target} PRIVATE -fno-semantic-interposition)
  endforeach()
endfunction()
