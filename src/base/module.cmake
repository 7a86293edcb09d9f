target_link_libraries(flatlog_base PUBLIC fmt::fmt Threads::Threads)

# It defines malloc, so it is a library of its own, which programs that are only clients do not link.
list(FILTER sources EXCLUDE REGEX "/allocation_counter\\.cc$")
set_property(TARGET flatlog_base PROPERTY SOURCES ${sources})
add_library(flatlog_allocation_counter STATIC ${CMAKE_CURRENT_LIST_DIR}/allocation_counter.cc)
flatlog_set_compile_options(flatlog_allocation_counter)
target_link_libraries(flatlog_allocation_counter PRIVATE flatlog_base)

# -fpeel-loops keeps the accumulators in registers.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  set_property(SOURCE ${CMAKE_CURRENT_LIST_DIR}/checksum_avx2.cc PROPERTY COMPILE_OPTIONS -mavx2
                                                                          $<$<CXX_COMPILER_ID:GNU>:-fpeel-loops>)
endif()
