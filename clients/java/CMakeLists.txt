# flatlog.jar, with libflatlog.so and its JNI binding as resources.
find_package(Java 17 REQUIRED COMPONENTS Development)
file(REAL_PATH ${Java_JAVAC_EXECUTABLE} javac_path)
cmake_path(GET javac_path PARENT_PATH jdk_bin_directory)

add_library(flatlog_jni MODULE jni/native.cc)
flatlog_set_compile_options(flatlog_jni)
target_include_directories(flatlog_jni SYSTEM PRIVATE ${jdk_bin_directory}/../include
                                                      ${jdk_bin_directory}/../include/linux)
target_link_libraries(flatlog_jni PRIVATE flatlog_shared)
set_target_properties(flatlog_jni PROPERTIES SKIP_BUILD_RPATH ON)

file(GLOB_RECURSE java_sources CONFIGURE_DEPENDS src/*.java)
set(jar_path ${PROJECT_BINARY_DIR}/flatlog.jar)
add_custom_command(
  OUTPUT ${jar_path}
  COMMAND ${CMAKE_COMMAND} -E rm -rf classes
  COMMAND ${Java_JAVAC_EXECUTABLE} --release 17 -g -d classes ${java_sources}
  COMMAND ${CMAKE_COMMAND} -E make_directory classes/flatlog/native
  COMMAND ${CMAKE_STRIP} -o classes/flatlog/native/libflatlog.so $<TARGET_FILE:flatlog_shared>
  COMMAND ${CMAKE_STRIP} -o classes/flatlog/native/libflatlog_jni.so $<TARGET_FILE:flatlog_jni>
  COMMAND ${Java_JAR_EXECUTABLE} --create --file ${jar_path} --module-version ${PROJECT_VERSION} -C classes .
  DEPENDS ${java_sources} flatlog_shared flatlog_jni
  COMMENT "Building flatlog.jar"
  VERBATIM)
add_custom_target(flatlog_jar ALL DEPENDS ${jar_path})
