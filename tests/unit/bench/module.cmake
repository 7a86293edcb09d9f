target_compile_definitions(bench_test PRIVATE FLATLOG_WORKLOAD_DIRECTORY="${PROJECT_SOURCE_DIR}/workloads")
