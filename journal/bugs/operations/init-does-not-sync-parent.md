# `init` did not sync the parent of a directory that it created

Found by an independent model tester. A power loss could take `cluster.toml` and the CA after `init` had succeeded.
`recover` did the same for the parents of its directory.

**Cause.** Both used `std::filesystem::create_directories`.

**Fix.** Both sync the parent of each directory that they create.

**Test.** `DurabilityTest.InitSyncsTheParentOfEachNewDirectory`.
