# The mutation tests link the same objects.
add_library(flatlog_raft_tests OBJECT ${sources})
flatlog_set_compile_options(flatlog_raft_tests)
target_link_libraries(flatlog_raft_tests PUBLIC flatlog_raft GTest::gtest)
set_property(TARGET raft_test PROPERTY SOURCES "")
target_link_libraries(raft_test PRIVATE flatlog_raft_tests)
