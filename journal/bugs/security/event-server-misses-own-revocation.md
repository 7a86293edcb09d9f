# An event server that was down accepted a revoked subscriber.pem indefinitely

**Found by.** An independent model tester of access control.

**Symptom.** Every node rejected the instance's certificate, and the instance served its history to the holder of that
same certificate.

**Cause.** The instance learns of revocations from the log, which it could no longer read.

**Fix.** While it is not current, a thread asks the replicas each second whether they accept its certificate. After a
rejection it closes its connections and serves nobody until it is current, also across restarts. The stream's own
errors were not enough: with one node down, they report the rejections only after a timeout.

**Cost.** After a start, TLS clients wait until one replica has answered, or all have failed, which
takes about 6 s if they are [silent](silent-nodes-delay-event-server.md).

**Tests.** `test_instance_with_a_revoked_certificate_serves_nobody_until_it_is_current`.
