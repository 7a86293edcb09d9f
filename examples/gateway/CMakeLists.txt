cmake_minimum_required(VERSION 3.25)
project(gateway LANGUAGES CXX)

find_package(flatlog REQUIRED)

add_executable(gateway gateway.cc)
target_link_libraries(gateway PRIVATE flatlog::client flatlog::ledger)
