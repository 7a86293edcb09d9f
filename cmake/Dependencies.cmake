# The dependencies of the libraries. The installed package includes this file too.
find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(tomlplusplus REQUIRED)

# A program that uses the installed package needs libmicrohttpd only if it links flatlog::server.
if(FLATLOG_BUILD_SERVER)
  find_package(nlohmann_json REQUIRED)
  find_package(PkgConfig REQUIRED)
  pkg_check_modules(microhttpd REQUIRED IMPORTED_TARGET libmicrohttpd)
else()
  find_package(nlohmann_json QUIET)
  find_package(PkgConfig QUIET)
  pkg_check_modules(microhttpd QUIET IMPORTED_TARGET libmicrohttpd)
endif()
