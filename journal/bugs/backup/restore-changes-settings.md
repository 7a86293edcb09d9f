# `restore` and `recover` changed the ledger's durations

Found by two independent model testers of production procedures. A restored cluster refused a reversal as `id_too_old`, and a recovered one approved the same funds twice.

**Cause.** The first leader logs the parameters of the new file. `init` writes defaults, and `recover` copied the operator's file, which may be outdated.

**Fix.** `restore` refuses a parameter that differs from the restored state's, unless `--allow-changed-settings` is passed; it does not edit a file that other hosts share. `recover` reads the
last settings of its backup, and writes those parameters and any higher capacity, unless `--set` overrides them. The survivors' status was rejected as the source, because `--from` may reach further.

**Cost.** `recover` reads its backup once more. A script that changed a setting by a restore needs the option.

**Tests.** `RecoveryEvidenceTest.RestoreChangesASettingOnlyOnRequest`, `.SettingsOfTheLogReplaceThoseOfTheOperatorsFile`.
