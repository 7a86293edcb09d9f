# A constant backlog of queries let the session expire

Suspected by a model that read the client library, and reproduced by the test below.

**Symptom.** A session that always had unsent queries sent no keep-alive.

**Cause.** The keep-alive was appended after all queued requests, and queries do not refresh a session.

**Fix.** A due keep-alive is appended first.

**Cost.** None.

**Test.** `ClientSessionTest.ConstantBacklogOfQueriesDoesNotDelayKeepAlives`.
