// The C driver of test_archived_stream.py.
#include <flatlog/flatlog.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 7) return 2;
  const char* const directories[] = {arguments[2], NULL};
  const flatlog_subscription_options options = {.archive_directories = directories,
                                                .certificate_name = arguments[3],
                                                .start = (uint32_t)strtoul(arguments[4], NULL, 10),
                                                .start_timestamp_ns = strtoll(arguments[5], NULL, 10),
                                                .last_index = strtoull(arguments[6], NULL, 10)};
  flatlog_error error;
  flatlog_subscription* subscription = flatlog_subscription_open(arguments[1], &options, &error);
  int64_t count = subscription == NULL ? -1 : 0;
  if (count == 0) printf("%" PRIu64 "\n", flatlog_subscription_get_next_index(subscription));
  while (count >= 0 && !flatlog_subscription_is_finished(subscription)) {
    const flatlog_event* events = NULL;
    count = flatlog_subscription_read(subscription, &events, 1000000000, &error);
    for (int64_t number = 0; number < count; ++number) printf("%" PRIu64 "\n", events[number].index);
    if (count > 0 && events[count - 1].index + 1 == flatlog_subscription_get_next_index(subscription)) {
      const flatlog_entry_id id = flatlog_subscription_get_entry_ids(subscription)[count - 1];
      if (id.term == 0 || id.checksum != flatlog_subscription_get_previous_checksum(subscription)) abort();
    }
  }
  if (count < 0) fprintf(stderr, "%s\n", error.message);
  flatlog_subscription_close(subscription);
  return count < 0;
}
