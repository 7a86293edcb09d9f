target_link_libraries(flatlog_ledger PRIVATE fmt::fmt OpenSSL::Crypto)
