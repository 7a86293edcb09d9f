// Serves the ledger as an embedded state machine. Usage: forking_server CONFIG REPLICA_ID
// For each line on standard input, another thread runs a child process and then prints "exited". The line "fork"
// selects fork(), and any other line posix_spawn().
#include <flatlog/ledger.h>
#include <flatlog/server.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <iostream>
#include <string>
#include <thread>

static void run_child_processes() {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  for (std::string method; std::getline(std::cin, method);) {
    pid_t child_id = -1;
    if (method == "fork") {
      child_id = fork();
      if (child_id == 0) _exit(0);
    } else {
      char name[] = "true";
      char* const arguments[] = {name, nullptr};
      if (posix_spawnp(&child_id, name, nullptr, nullptr, arguments, environ) != 0) std::abort();
    }
    if (child_id < 0 || waitpid(child_id, nullptr, 0) != child_id) std::abort();
    std::cout << "exited\n" << std::flush;
  }
}

int main(int, char** arguments) {
  std::thread(run_child_processes).detach();
  // A copy is not a built-in state machine.
  flatlog::run_server(arguments[1], std::stoi(arguments[2]), flatlog::StateMachineType(flatlog::get_ledger_type()));
}
