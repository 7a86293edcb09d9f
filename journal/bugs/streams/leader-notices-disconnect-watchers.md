# A leader change disconnected thousands of watchers

Found by an independent model stress tester. Ten transfers closed 5,200 of 12,000 connections, for replies that their
sockets had never been offered.

**Cause.** Each change of the notice queued 1,312 bytes for every watcher, which exhausted the output pool.

**Fix.** A change only marks the watchers, and each gets the latest notice when its turn to send comes. Before the agent
disconnects any client for unread replies, it offers them to the socket.

**Cost.** A watcher may not see a notice that was replaced before its turn.

**Tests.** `ClientAgentTest.EveryWatcherGetsTheLastOfManyNotices`.
