# `serve --json` logged JSON only during startup

**Found by.** Two independent model testers, of stress and of the operator's tools.

**Symptom.** Elections and errors went to standard error as text.

**Cause.** `LogQueue` replaced the sink, and printed with the default one.

**Fix.** It prints through the sink that it replaced, the fatal message included.

**Cost.** None.

**Tests.** `DaemonTest.JsonLogContinuesToTheLastMessage`.
