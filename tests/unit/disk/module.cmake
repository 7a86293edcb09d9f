# sync_recorder.cc sees these calls of every linked module.
target_link_options(disk_test PRIVATE
                    LINKER:--wrap=fsync,--wrap=fdatasync,--wrap=pwritev2,--wrap=syscall,--wrap=io_uring_submit)
target_link_libraries(disk_test PRIVATE flatlog_archive flatlog_provision uring)
