# At `max_connections`, an admitted gateway lost the leader again and again

Found by an independent model stress tester. After its watch was replaced, a gateway sent for 50 ms in every 650.

**Cause.** The new watch was an excess connection, and at each close the library forgot the leader.

**Fix.** Half of the excess slots may hold watches, which other connections do not displace. For gateways beyond those,
the library keeps a leader that closed the watch until the next dial fails, or its connection ends without a notice.

**Cost.** A client forgets a leader that has exited one dial later. A new leader's notice still overrides it at once.

**Tests.** `ClientAgentTest.WatchAboveTheLimitOutlivesOtherExcessConnections` and
`ClientConnectionLimitTest.SessionKeepsItsLeaderWhileTheWatchIsReplaced`.
