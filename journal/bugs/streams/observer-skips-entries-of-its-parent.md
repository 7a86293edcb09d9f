# An observer replaced its log although its parent retained the next entry

Found by an independent model tester of the clients and consumers. After their own partition, 6 of 9 observers installed a snapshot.

**Cause.** A fetcher waited for no silent node, so the first `not_retained` decided.

**Fix.** An observer waits 20 election timeouts for a silent source, by the [subscribers' rule](reconnected-reader-false-gap.md).
It waits for no stopped or full one. A follower still does not wait, because a quorum may need it.

**Cost.** While a source is silent, an observer that needs a snapshot starts the download 2 s later. An empty observer does not wait.

**Test.** `ReconnectedReaderTest.ObserverWaitsForItsParentBeforeItInstallsASnapshot`.
