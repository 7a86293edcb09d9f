# The manual halved the memory of an audit

**Found by.** An independent model tester of the event server.

**Symptom.** For tables of 145 MiB, `tail --results` took 151 MiB, and the manual promised half.

**Cause.** The sentence dated from when a replica had two instances of the ledger. Both have one now, and the copy needs every row to compute the
results.

**Fix.** The manual states the full size. No code changed.
