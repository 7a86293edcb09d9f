# An observer replaces its log although its parent retains the next entry

Found by an independent model tester of the clients and consumers. After their own partition, 6 of 9 observers installed a snapshot.

**Cause.** A fetcher waits for no silent node, so the first `not_retained` decides.

**Open.** `ReconnectedReaderTest.KnownIssueObserverDoesNotWaitForItsParent` shows it.
