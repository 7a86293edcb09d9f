# Followers of a 0.1.x leader adopted a wall clock step

Found by an independent model reviewer of the argument in [log time](../../log-time.md). A leader of 0.1.2 had two upgraded followers. All wall
clocks stepped a day ahead, and the leadership was transferred. A hold of one hour expired after 3.1 s, as it does with 0.2.0.

**Cause.** The election after such a leader read the wall clocks, although the voters' monotonic clocks showed the step.

**Fix.** A voter records wall time minus monotonic time when it begins to follow a leader of 0.1.x. Its votes report no later wall time
than that offset gives. An entry's timestamp raises it. A step before the voter's start cannot be detected.
An independent model tester found that the first fix missed a restart within the term, and lacked the rule for entries.

**Cost.** A forward correction under that leader is ignored too, as under any later leader, if the voter has received no new entry.
One such voter in a bare majority makes log time lag by the time between the last entry and that voter's start, until `admin adopt-wall-clocks`.

**Removed in 0.4.0,** which refuses a leader of 0.1.x.
