# A fix weakened the tests of damaged archives

Found by an independent model tester of `restore`, with two mutations of the reader that every `ArchiveTest` passed: a partial entry
after a reconstructed header, or a file without a header, no longer counted as holding any index.

**Cause.** [The refusal of a last file with a reconstructed header](../storage/corrupt-header-hides-truncation.md) has the same "stop at
index N" that the tests matched. The repair of one corrupt byte also kept `ChecksumChainReplacesTheCorruptHeaderOfANewestFile` from
reaching the reconstruction.

**Fix.** The tests match the reason of each error. That test corrupts two bytes, and its former body is
`OneCorruptHeaderByteOfANewestFileIsRepaired`.
