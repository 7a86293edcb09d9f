# Any subscriber could move another's group past unread events

**Found by.** An independent model tester of the event server.

**Symptom.** A commit with the certificate `analytics` made the group `statements` skip 99 commands.

**Cause.** A group had no owner.

**Fix.** Each offset stores the name of the certificate that committed it, and whether that has committed as a member. A commit
from outside the group, or a deletion, needs such a member's certificate. In a group without one, each partition belongs to its
committer. A certificate that joins the group can still consume and commit for it: nothing distinguishes it from a member with its
own certificate. Admitting a new name only while an owner is a member was rejected, because it stops no one while the group runs,
and locks out a group whose members restart under new names. Closing that needs a declared list of names.

**Test.** `test_certificate_cannot_move_or_delete_the_offsets_of_others`.
