// The C driver of test_long_queries.py.
#include <flatlog/flatlog.h>
#include <stdio.h>
#include <string.h>

int main(int argument_count, char** arguments) {
  const int64_t timeout_ns = 60000000000;
  const flatlog_client_options options = {.connect_timeout_ns = timeout_ns};
  flatlog_client* client = flatlog_client_open(arguments[1], &options, NULL);
  if (client == NULL) return 1;
  for (int number = 2; number < argument_count; ++number) {
    const char* query = arguments[number];
    if (flatlog_client_submit(client, query, strlen(query), 0, timeout_ns, FLATLOG_SUBMIT_QUERY) != 0) return 1;
    flatlog_completion completion;
    while (flatlog_client_poll(client, &completion, 1, timeout_ns) == 0) {
    }
    if (completion.status != FLATLOG_STATUS_OK) return 1;
    flatlog_client_poll(client, NULL, 0, 0);  // This keeps the long result.
    for (size_t index = 0; index < completion.result_size_bytes; ++index) printf("%02x", completion.result[index]);
    for (size_t index = 0; index < completion.long_result_size_bytes; ++index) {
      printf("%02x", completion.long_result[index]);
    }
    printf("\n");
  }
  flatlog_client_close(client);
  return 0;
}
