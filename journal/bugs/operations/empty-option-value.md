# An empty option value consumed the next argument

Found by an independent model tester of the client libraries.

**Symptom.** `flatlog submit --text= --query` committed the text `--query` as a command.

**Cause.** CLI11 treats `--name=` as `--name`, whose value is the next argument.

**Fix.** `--name=` is passed to it as `--name` and an empty argument, for every command.

**Cost.** None.

**Test.** `RequestOptionsTest.EmptyValueDoesNotConsumeTheNextArgument`.
