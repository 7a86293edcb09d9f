# For CRC-32C. By its versioned name, so that users of the installed libraries need only the runtime package.
target_link_libraries(flatlog_kafka PRIVATE -l:libisal.so.2)
