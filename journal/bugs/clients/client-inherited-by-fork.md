# A forked child could use its parent's session

Found by a model that looked for the id generator's mistake in the other clients.

**Symptom.** A C or C++ client accepted requests in a forked child, with the sequence numbers that the parent uses next.
By the code, either process could read the other's reply as its own, and a child's close ended the parent's session.

**Cause.** Only the Python client checked for a fork.

**Fix.** The event loop and the C client compare the process token. In a child, a C++ submit throws, the C client is
shut down, and neither closes the session.

**Cost.** One comparison for each submit. A program that daemonizes must open its client afterwards.

**Test.** `ClientSessionTest.ForkedChildCannotUseTheSequenceNumbersOfItsParent`, and tests/clients/exit_test.c.
