# libflatlog.so, which exports only the functions of flatlog.h.
add_library(flatlog_shared SHARED $<TARGET_OBJECTS:flatlog_c_api>)
target_link_libraries(flatlog_shared PRIVATE flatlog_c_api)
target_include_directories(flatlog_shared INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
# With nodelete, dlclose cannot unmap code that a name resolution thread still runs.
target_link_options(flatlog_shared PRIVATE LINKER:--version-script=${CMAKE_CURRENT_LIST_DIR}/exports.map
                                           LINKER:--as-needed LINKER:-z,nodelete)
set_target_properties(flatlog_shared PROPERTIES OUTPUT_NAME flatlog SOVERSION 1 LINKER_LANGUAGE CXX
                                                LINK_DEPENDS ${CMAKE_CURRENT_LIST_DIR}/exports.map)
