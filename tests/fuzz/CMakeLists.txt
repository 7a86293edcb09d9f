# <name>_fuzzer.cc is a libFuzzer target in the fuzz preset. Other presets only compile it.
set(FLATLOG_FUZZ_DURATION_S 20 CACHE STRING "How long ctest runs each libFuzzer target")

add_library(flatlog_fmt_instantiation OBJECT fmt_instantiation.cc)
flatlog_set_compile_options(flatlog_fmt_instantiation)

add_custom_target(fuzzers)
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source IN LISTS fuzzer_sources)
  cmake_path(GET source STEM fuzzer)
  if(FLATLOG_BUILD_FUZZERS)
    add_executable(${fuzzer} ${source})
    target_link_options(${fuzzer} PRIVATE -fsanitize=fuzzer)
    # With length control, the slower targets would get no input longer than a few bytes in this time.
    add_test(NAME ${fuzzer} COMMAND ${fuzzer} -seed=1 -max_total_time=${FLATLOG_FUZZ_DURATION_S} -len_control=0
                                    -max_len=1024 -verbosity=0)
    set_tests_properties(${fuzzer} PROPERTIES LABELS fuzz)
  else()
    add_library(${fuzzer} OBJECT ${source})
  endif()
  flatlog_set_compile_options(${fuzzer})
  target_link_libraries(${fuzzer} PRIVATE flatlog_simulation flatlog_ledger flatlog_fmt_instantiation)
  add_dependencies(fuzzers ${fuzzer})
endforeach()
target_link_libraries(kafka_fuzzer PRIVATE flatlog_kafka)
