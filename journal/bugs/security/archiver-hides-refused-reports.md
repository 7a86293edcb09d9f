# An archiver with a consumer's certificate gave no sign that its reports were refused

**Found by.** An independent model tester of access control, before the release.

**Symptom.** With a new certificate from `--role subscriber`, the archiver ran and `status` showed no archive. Neither
it nor a node logged a cause.

**Cause.** Nodes now [refuse a consumer's reports](consumer-overrides-archive-report.md), and the archiver ignored the
reason of a failed report.

**Fix.** It logs the first refusal, with the option that issues the right certificate.

**Tests.** `RevocationTest.ArchiverWithAConsumerCertificateWarnsOfItsRefusedReports`.
