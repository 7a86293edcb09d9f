# The package guide put `ca.key` on every host

Found by a model that compared the documents.

**Symptom.** docs/packages.md said to install the whole `tls` directory, so any node's host could issue itself every role.

**Cause.** The page contradicted docs/security.md and docs/deployment.md.

**Fix.** It names the three files that a node needs. The fault was only in that instruction.

**Tests.** None: no code changed.
