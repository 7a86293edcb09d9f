# Each new Python subscription waited again for a stopped node

Suspected by an independent model tester of the streams, from reading the code, and reproduced with scripted nodes. A Python program
accepts a gap by subscribing again. If the log had recycled that index meanwhile, the next error took another 5 s.

**Cause.** The time since which a node has failed belonged to the subscription. In C++ it outlasts `seek_to_index`.

**Fix.** The process remembers the last gap of each cluster. A subscription above its index, within 5 s, takes over those times, and
dials those nodes last. A retry at the same index waits in full.

**Cost.** None. C, Go and Java subscriptions, and each run of `tail`, still wait 5 s for each gap while a node is down.

**Test.** `test_subscription_after_an_accepted_gap_does_not_wait_again`.
