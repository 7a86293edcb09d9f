# `archive --allow-gap` never reached a ring that retains more than the log

Found by an independent model tester of the recovery tools. Under load it wrote 370 `.gap` files in 30 s, and no entry. `tail --from earliest` printed nothing.

**Cause.** The ring's first index advanced during each pass over the nodes, and the reader asked for exactly the index of the last pass.

**Fix.** From the second consecutive miss on, the stream reports an index with a margin: the last advance times the number of misses, up to the commit index. One miss can be the
recycling of a segment, where a margin would skip whole segments. Further skips extend the gap without another file. Resolving the index on the node was rejected, because 0.4.0 cannot.

**Cost.** The gap includes a few passes' worth of entries that were about to be evicted.

**Tests.** `EntryStreamTest.SkippingSubscriberReachesARingThatRetainsMoreThanTheLog`.
