# Two alerts counted a removed replica

Found in a review of the warnings of `status`. While a removed replica still ran and was scraped, `FlatlogMixedVersions`
and `FlatlogSettingsDiffer` fired for its version and its file, which hold nothing back.

**Fix.** Both rules omit nodes with the role `removed`. `FlatlogNodeNotReady` still reports such a node.

**Test.** Their cases in `packaging/prometheus/alerts_test.yml`.
