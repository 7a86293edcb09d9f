#pragma once

#include <CLI/App.hpp>

namespace flatlog {

// Adds issue-certificate, add-ca and remove-old-cas, which change tls_directory and contact no node.
void add_certificate_subcommands(CLI::App& admin);

}  // namespace flatlog
