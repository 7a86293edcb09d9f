cmake_minimum_required(VERSION 3.25)
project(event_publisher LANGUAGES CXX)

find_package(flatlog 0.4 REQUIRED)

add_executable(event_publisher event_publisher.cc)
target_link_libraries(event_publisher PRIVATE flatlog::events)
