find_package(CLI11 REQUIRED)

file(GLOB simulation_sources CONFIGURE_DEPENDS *.cc)
list(FILTER simulation_sources EXCLUDE REGEX "(/main|_test)\\.cc$")
add_library(flatlog_simulation STATIC ${simulation_sources})
flatlog_set_compile_options(flatlog_simulation)
target_link_libraries(flatlog_simulation PUBLIC flatlog_node flatlog_client flatlog_test_support)

add_executable(flatlog_simulator main.cc)
flatlog_set_compile_options(flatlog_simulator)
target_link_libraries(flatlog_simulator PRIVATE flatlog_simulation CLI11::CLI11)
set_target_properties(flatlog_simulator PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# Copies of the product's files, patched with deliberate bugs. Linked first, these objects replace the libraries' own.
set(mutation_directory ${CMAKE_CURRENT_SOURCE_DIR}/mutations)
file(GLOB patches CONFIGURE_DEPENDS ${mutation_directory}/*.patch)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${patches})
foreach(patch IN LISTS patches)
  file(STRINGS ${patch} sources REGEX "^\\+\\+\\+ b/")
  list(TRANSFORM sources REPLACE "^\\+\\+\\+ b/" "")
  foreach(source IN LISTS sources)
    list(APPEND patched_sources ${source})
    list(APPEND patches_of_${source} ${patch})
  endforeach()
endforeach()
list(REMOVE_DUPLICATES patched_sources)
add_library(flatlog_mutations OBJECT)
foreach(source IN LISTS patched_sources)
  add_custom_command(
    OUTPUT patched/${source}
    COMMAND ${mutation_directory}/apply_patches.sh ${CMAKE_CURRENT_BINARY_DIR}/patched ${source} ${patches_of_${source}}
    DEPENDS ${PROJECT_SOURCE_DIR}/${source} ${patches_of_${source}} ${mutation_directory}/apply_patches.sh
    WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  target_sources(flatlog_mutations PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/patched/${source})
endforeach()
target_compile_options(flatlog_mutations PRIVATE -include ${mutation_directory}/mutation.h)
set_target_properties(flatlog_mutations PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
flatlog_set_compile_options(flatlog_mutations)
target_link_libraries(flatlog_mutations PUBLIC flatlog_node flatlog_client)

add_executable(flatlog_mutation_simulator main.cc)
flatlog_set_compile_options(flatlog_mutation_simulator)
target_link_libraries(flatlog_mutation_simulator PRIVATE flatlog_mutations flatlog_simulation CLI11::CLI11)
set_target_properties(flatlog_mutation_simulator PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

file(GLOB scenario_sources CONFIGURE_DEPENDS scenarios/*.cc)
add_library(flatlog_scenarios OBJECT ${scenario_sources})
flatlog_set_compile_options(flatlog_scenarios)
target_link_libraries(flatlog_scenarios PUBLIC flatlog_simulation GTest::gtest_main GTest::gmock)
add_executable(simulation_test)
target_link_libraries(simulation_test PRIVATE flatlog_scenarios)
add_executable(mutation_test)
target_link_libraries(mutation_test PRIVATE flatlog_mutations flatlog_scenarios flatlog_raft_tests)
gtest_discover_tests(simulation_test DISCOVERY_MODE PRE_TEST)

# A sanitizer makes each seed several times slower, and adds nothing to the mutation tests.
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  add_test(NAME RandomRun.FixedSeeds COMMAND flatlog_simulator --seeds 1..40)
  add_test(NAME RandomRun.StorageFaults COMMAND flatlog_simulator --seeds 1000001..1000020)
  add_test(NAME RandomRun.DatagramFaults COMMAND flatlog_simulator --seeds 2000001..2000020)
  add_test(NAME RandomRun.RecoveryFaults COMMAND flatlog_simulator --seeds 3000001..3000020)
  return()
endif()
add_test(NAME RandomRun.FixedSeeds COMMAND flatlog_simulator --seeds 1..500 --jobs 2)
add_test(NAME RandomRun.StorageFaults COMMAND flatlog_simulator --seeds 1000001..1000300 --jobs 2)
add_test(NAME RandomRun.DatagramFaults COMMAND flatlog_simulator --seeds 2000001..2000300 --jobs 2)
add_test(NAME RandomRun.RecoveryFaults COMMAND flatlog_simulator --seeds 3000001..3000500 --jobs 2)
set_tests_properties(RandomRun.FixedSeeds RandomRun.StorageFaults RandomRun.DatagramFaults RandomRun.RecoveryFaults
                     PROPERTIES PROCESSORS 2)
# From kBoundedMoveSeedOffset on, recovery must need neither --previous-hosts-erased nor an emptied disk.
add_test(NAME RandomRun.BoundedMoves COMMAND flatlog_simulator --seeds 800001..800500)
add_test(NAME RandomRun.BoundedMovesWithStorageFaults COMMAND flatlog_simulator --seeds 1800001..1800300)
add_test(NAME RandomRun.BoundedMovesWithDatagramFaults COMMAND flatlog_simulator --seeds 2800001..2800300)

# Passes if a random run with the deliberate bug `name` fails with a message that matches `pattern`.
function(flatlog_add_random_mutation_test name pattern)
  cmake_parse_arguments(PARSE_ARGV 2 argument "STORAGE_FAULTS;DATAGRAM_FAULTS;RECOVERY_FAULTS;OTHER_SYMPTOMS" "" "")
  set(seeds 1..2000)
  if(argument_STORAGE_FAULTS)
    set(seeds 1000001..1002000)
  elseif(argument_DATAGRAM_FAULTS)
    set(seeds 2000001..2002000)
  elseif(argument_RECOVERY_FAULTS)
    # Some of these bugs show in only one seed of about 1,000.
    set(seeds 3000001..3005000 --jobs 4)
  endif()
  set(max_failure_count 1)
  # The first seeds that fail may show the bug in another way than `pattern`.
  if(argument_OTHER_SYMPTOMS)
    set(max_failure_count 5)
  endif()
  add_test(NAME Mutation.${name} COMMAND flatlog_mutation_simulator --seeds ${seeds} --max-failures ${max_failure_count})
  set_tests_properties(Mutation.${name} PROPERTIES ENVIRONMENT FLATLOG_MUTATION=${name}
                                                   PASS_REGULAR_EXPRESSION "seed [0-9]+ failed: [^\n]*(${pattern})")
endfunction()

# The same for a bug that random runs need too many seeds for, and the scenario or Raft test `test_name`.
function(flatlog_add_scenario_mutation_test name test_name pattern)
  add_test(NAME Mutation.${name}.${test_name} COMMAND mutation_test --gtest_filter=*.${test_name})
  set_tests_properties(Mutation.${name}.${test_name} PROPERTIES ENVIRONMENT FLATLOG_MUTATION=${name}
                                                                PASS_REGULAR_EXPRESSION "${pattern}")
endfunction()

set(lost_commit "differ|conflicts with|applied twice|verified without the log|two leaders|stale read")
flatlog_add_random_mutation_test(accept_stale_leader ${lost_commit})
flatlog_add_random_mutation_test(acknowledge_before_sync "without a durable majority")
flatlog_add_random_mutation_test(append_repeated_datagram "refused command applied|send order changed" DATAGRAM_FAULTS)
flatlog_add_random_mutation_test(bare_majority ${lost_commit})
flatlog_add_random_mutation_test(change_carrier_early "send order changed" DATAGRAM_FAULTS)
flatlog_add_random_mutation_test(commit_unmatched_entries "${lost_commit}|without a durable majority")
flatlog_add_random_mutation_test(count_own_unsynced_entries "without a durable majority")
flatlog_add_random_mutation_test(count_superseded_incarnation ${lost_commit} OTHER_SYMPTOMS)
flatlog_add_random_mutation_test(count_unverified_acknowledgements ${lost_commit})
flatlog_add_random_mutation_test(count_unverified_votes ${lost_commit})
flatlog_add_random_mutation_test(durable_before_sync "without a durable majority|CHECK")
flatlog_add_random_mutation_test(ignore_marker ${lost_commit} OTHER_SYMPTOMS)
flatlog_add_random_mutation_test(recycle_uncovered_segment "no recovery|unexpected exit")
flatlog_add_random_mutation_test(refuse_repeat_without_lookup "refused command applied" DATAGRAM_FAULTS)
flatlog_add_random_mutation_test(repair_without_leader "changed its files without a leader" STORAGE_FAULTS)
flatlog_add_random_mutation_test(serve_before_no_op "CHECK|${lost_commit}|refused command applied" OTHER_SYMPTOMS)
flatlog_add_random_mutation_test(skip_deduplication "applied twice|CHECK")
flatlog_add_random_mutation_test(skip_log_comparison ${lost_commit})
flatlog_add_random_mutation_test(skip_request_ordering "send order changed" DATAGRAM_FAULTS)
flatlog_add_random_mutation_test(verify_before_commit ${lost_commit})
flatlog_add_random_mutation_test(verify_other_incarnation ${lost_commit} OTHER_SYMPTOMS)
flatlog_add_random_mutation_test(vote_before_sync ${lost_commit})
# One for each rule of the recovery quorum.
foreach(name exempt_small_membership formatted_replica_votes share_permission count_moved_replica
             skip_wait_for_later_logs omit_incarnation_records)
  flatlog_add_random_mutation_test(${name} ${lost_commit} RECOVERY_FAULTS OTHER_SYMPTOMS)
endforeach()
flatlog_add_scenario_mutation_test(commit_earlier_term EntryOfAnEarlierTermIsNotCommittedByCounting ${lost_commit})
flatlog_add_scenario_mutation_test(count_unrecorded_incarnation RoundDoesNotCountALaterIncarnation "get_commit_index")
flatlog_add_scenario_mutation_test(count_unrecorded_incarnation
                                   DeposedLeaderWithAFullRingCompletesNoRoundWithSuccessiveRollbacks ${lost_commit})
# With room in the ring, a new round starts during the wait of the recovery set, so either rule prevents this loss.
flatlog_add_scenario_mutation_test(count_unrecorded_incarnation,skip_wait_for_later_logs
                                   DeposedLeaderCompletesNoRoundWithSuccessiveRollbacks ${lost_commit})
flatlog_add_scenario_mutation_test(skip_wait_for_later_logs DeposedLeaderCompletesNoRoundWithSuccessiveRollbacks
                                   "PASSED  . 1 test")
flatlog_add_scenario_mutation_test(skip_wait_for_later_logs VoterThatWasOnceDamagedIsWaitedFor ${lost_commit})
flatlog_add_scenario_mutation_test(ignore_later_logs FollowerReportsALaterLogFromOutsideItsMembership "kLaterLogFlag")
flatlog_add_scenario_mutation_test(ignore_follower_log_space LeaderRefusesCommandsWhileNoMajorityHasLogSpace
                                   "timeout: expected a reply")
flatlog_add_scenario_mutation_test(read_without_quorum ReplacedLeaderConfirmsNoReadWithQueuedResponses "stale read")
flatlog_add_scenario_mutation_test(settings_before_all_reports FirstSettingsWaitForEveryAnsweringMember
                                   "unexpected exit: the cluster uses")
flatlog_add_scenario_mutation_test(skip_replay_window ReplayedPacketGetsNoAnswer "FAILED")
flatlog_add_scenario_mutation_test(unbounded_uncommitted_tail UncommittedEntriesDoNotFillTheLogOfAFastFollower "log_free=0")
flatlog_add_scenario_mutation_test(vote_twice SimultaneousCandidatesShareNoVoter "two leaders")
flatlog_add_scenario_mutation_test(install_discards_matching_log SnapshotDoesNotReplaceALogThatContinuesIt "FAILED")
flatlog_add_scenario_mutation_test(truncate_during_write TruncationWaitsForTheWriteInFlight "FAILED")
flatlog_add_scenario_mutation_test(unverified_replica_confirms_read UnverifiedReplicaConfirmsNothing "FAILED")
flatlog_add_scenario_mutation_test(verify_before_commit IncarnationIsNotRecordedWhileItsRoundIsUncommitted "FAILED")
flatlog_add_scenario_mutation_test(verify_before_commit RoundIsAnnouncedOnlyAfterItsCommit "FAILED")
flatlog_add_scenario_mutation_test(verify_other_incarnation RoundVerifiesOnlyTheIncarnationThatItRecorded "FAILED")
