target_link_libraries(flatlog_tls PUBLIC OpenSSL::SSL)

# intel-ipsec-mb encrypts TLS records about four times as fast as OpenSSL 3.0 (journal/tls-records.md), but exists
# only for x86-64.
find_path(FLATLOG_IPSEC_MB_INCLUDE_DIRECTORY intel-ipsec-mb.h)
include(CMakeDependentOption)
cmake_dependent_option(FLATLOG_USE_IPSEC_MB "Encrypt TLS records with intel-ipsec-mb instead of OpenSSL" ON
                       FLATLOG_IPSEC_MB_INCLUDE_DIRECTORY OFF)
if(FLATLOG_USE_IPSEC_MB)
  set_source_files_properties(${source_directory}/aes_gcm.cc PROPERTIES COMPILE_DEFINITIONS FLATLOG_USE_IPSEC_MB)
  # By its versioned name, so that users of the installed libraries need only the runtime package.
  file(STRINGS ${FLATLOG_IPSEC_MB_INCLUDE_DIRECTORY}/intel-ipsec-mb.h version_line REGEX "define IMB_VERSION_STR")
  string(REGEX MATCH "[0-9]+" major_version "${version_line}")
  target_link_libraries(flatlog_tls PRIVATE -l:libIPSec_MB.so.${major_version})
endif()
