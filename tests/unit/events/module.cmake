# event_store_test.cc checks the order of writes and syncs.
target_link_options(events_test PRIVATE LINKER:--wrap=pwrite,--wrap=fdatasync)
