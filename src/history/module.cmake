find_library(ROCKSDB_LIBRARY rocksdb REQUIRED)
target_link_libraries(flatlog_history PRIVATE ${ROCKSDB_LIBRARY} nlohmann_json::nlohmann_json)
