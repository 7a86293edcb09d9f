target_link_libraries(flatlog_io PRIVATE OpenSSL::SSL uring)
