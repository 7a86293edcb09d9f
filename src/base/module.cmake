target_link_libraries(flatlog_base PUBLIC fmt::fmt Threads::Threads)
