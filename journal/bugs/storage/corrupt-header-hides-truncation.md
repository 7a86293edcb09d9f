# A corrupt header hid a truncation

Found by an independent model tester of `restore`. The newest file of an archive was truncated at an entry boundary and had one
flipped header bit. `restore` exited with 0, with about 11,500 of 15,000 acknowledged deposits.

**Cause.** A reconstructed header takes `synced_size_bytes` from the size of the file.

**Fix.** One corrupt byte is repaired from the header's checksum, which recovers the stored size. With more, the size is unknown, so
an archive that ends with such a file counts as incomplete.

**Cost.** That archive needs `--to` even if all its entries are intact.

**Test.** `ArchiveTest.CorruptHeaderHidesNoTruncationAtAnEntryBoundary`. The tests of reconstructed headers now corrupt two bytes.
