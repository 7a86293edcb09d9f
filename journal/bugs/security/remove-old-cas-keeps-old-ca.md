# `remove-old-cas` could keep the old CA

Found by an independent model tester of the operator's tools.

**Symptom.** After an offline `ca.key` was copied back over the new one, every step succeeded and the revoked gateway still
deposited.

**Cause.** The command kept whichever CA matched `ca.key`.

**Fix.** It refuses if `ca.pem` has a newer CA. `add-ca` makes its CA strictly the newest, and says that it replaces
`ca.key`.

**Tests.** `CertificatesTest.KeyOfAnOldCaRemovesNoNewerCa`.
