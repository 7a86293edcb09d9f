// Usage: exit_test CLUSTER_TOML. Forks with an open client, and uses and closes the client in an exit handler.
#define _POSIX_C_SOURCE 200809L
#include <flatlog/flatlog.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static const flatlog_client_options options = {.connect_timeout_ns = 60000000000};
static const char* config_path;
static flatlog_client* client;

// Runs after any exit handler that OpenSSL registers at its first use.
static void finish_program(void) {
  flatlog_completion completion;
  if (flatlog_client_submit(client, "a", 1, 0, options.connect_timeout_ns, 0) != FLATLOG_REASON_NONE) _exit(2);
  while (flatlog_client_poll(client, &completion, 1, options.connect_timeout_ns) == 0) continue;
  if (completion.status != FLATLOG_STATUS_OK) _exit(3);
  flatlog_client_close(client);
  // This one stays open.
  flatlog_error error;
  client = flatlog_client_open(config_path, &options, &error);
  if (client != NULL) return;
  fputs(error.message, stderr);
  _exit(4);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2 || atexit(finish_program) != 0) _exit(5);
  config_path = arguments[1];
  client = flatlog_client_open(config_path, &options, NULL);
  if (client == NULL) _exit(6);

  const pid_t child = fork();
  if (child == 0) {
    flatlog_completion completion;
    flatlog_error error;
    flatlog_client_describe_cluster(client, &error);
    if (strstr(error.message, "fork") == NULL) _exit(1);
    const int is_refused = flatlog_client_submit(client, "b", 1, 0, 0, 0) == FLATLOG_SHUT_DOWN &&
                           flatlog_client_poll(client, &completion, 1, 0) == FLATLOG_SHUT_DOWN;
    if (is_refused) flatlog_client_close(client);
    _exit(!is_refused);
  }
  int status = -1;
  return waitpid(child, &status, 0) == child && status == 0 ? 0 : 7;
}
