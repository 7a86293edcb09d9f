// The C driver of test_bulk_load.py.
#include <flatlog/flatlog.h>
#include <stdio.h>

enum { COMMAND_COUNT = 100 };

int main(int argument_count, char** arguments) {
  const int64_t timeout_ns = 300000000000;
  const flatlog_client_options options = {.connect_timeout_ns = timeout_ns,
                                          .flags = FLATLOG_CLIENT_WAIT_IN_OVERLOAD | FLATLOG_CLIENT_BACKGROUND_POLL};
  flatlog_client* client = flatlog_client_open(arguments[argument_count - 1], &options, NULL);
  if (client == NULL) return 1;
  for (int index = 0; index < COMMAND_COUNT; ++index) {
    if (index == COMMAND_COUNT - 1) getchar();
    if (flatlog_client_submit(client, "a", 1, 0, timeout_ns, 0) != FLATLOG_REASON_NONE) return 1;
  }
  for (int index = 0; index < COMMAND_COUNT; ++index) {
    flatlog_completion completion;
    if (flatlog_client_poll(client, &completion, 1, timeout_ns) != 1) return 1;
    if (completion.status != FLATLOG_STATUS_OK) return 1;
  }
  flatlog_client_close(client);
  return 0;
}
