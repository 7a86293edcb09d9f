# Any subscriber's certificate overwrote the archiver's status

**Found by.** An independent model tester of access control.

**Symptom.** One request of a consumer silenced the alerts for a stopped archiver.

**Cause.** Nodes accepted the report from every certificate that may open a stream.

**Fix.** A report needs the role `subscriber` without the new role `consumer`, which `issue-certificate` adds unless
the name is `subscriber` or `--role archiver` is given. Requiring a new role instead would have silenced the archivers
that have certificates of 0.4.0.

**Cost.** Those certificates, and a shared `subscriber.pem`, keep the right.

**Tests.** `AccessTest.SubscriberCertificatesSendOnlyTheirOwnStreamRequests`, which has a row for each request type.
