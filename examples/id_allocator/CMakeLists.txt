cmake_minimum_required(VERSION 3.25)
project(id_allocator LANGUAGES CXX)

find_package(flatlog 0.1 REQUIRED)

add_executable(id_allocator id_allocator.cc)
target_link_libraries(id_allocator PRIVATE flatlog::server flatlog::client flatlog::testing)
