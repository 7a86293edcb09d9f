// Usage: stalled_download_test CLUSTER_TOML. Reads results from index 3 until standard input ends, and then closes,
// first in a forked child.
#define _POSIX_C_SOURCE 200809L
#include <flatlog/flatlog.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  const flatlog_subscription_options options = {
      .first_index = 3, .unavailable_timeout_ns = 3600000000000, .includes_results = 1};
  flatlog_error error;
  flatlog_subscription* subscription = flatlog_subscription_open(arguments[argument_count - 1], &options, &error);
  struct pollfd input = {.fd = 0, .events = POLLIN};
  do {
    const flatlog_event* events = NULL;
    if (subscription == NULL || flatlog_subscription_read(subscription, &events, 10000000, &error) < 0) {
      fputs(error.message, stderr);
      return 1;
    }
  } while (poll(&input, 1, 0) == 0);
  const pid_t child_id = fork();
  if (child_id == 0) {
    alarm(20);
    const flatlog_event* events = NULL;
    const bool is_refused = flatlog_subscription_read(subscription, &events, 0, &error) < 0;
    flatlog_subscription_close(subscription);
    _exit(is_refused && strstr(error.message, "fork") != NULL ? 0 : 1);
  }
  int child_status = 0;
  if (child_id < 0 || waitpid(child_id, &child_status, 0) != child_id || child_status != 0) {
    fprintf(stderr, "child_id=%d child_status=%d\n", child_id, child_status);
    return 1;
  }
  flatlog_subscription_close(subscription);
  return 0;
}
