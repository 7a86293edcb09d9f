# Steps of hot threads that grew with a table or the log

Runs of ten seconds with default sizes hid three stalls: a scan of all sessions, a lookup of all segment files, and a
quadratic save. Their entries in `bugs/` have the causes. This file has the options that were rejected.

## Abandoned sessions

| Option | Result |
|---|---|
| Skip the free slots only | Fixes 64 sessions in a large table, but not a full one. |
| Lists by last request and by connection | Exact, but each command would write two more cache lines. Not built. |
| Only the expiry timer collects candidates | Its pass takes 7.5 s, so a restarted gateway would wait that long. Not built. |
| **256 visits per poll, and later polls continue** | A command beside a refused registration: 835 µs against 772 alone; before, 5,820 against 607. |

## Changed names

| Option | Result |
|---|---|
| Keep the side files open | Leaves the stall after any other change of the directory. Not built. |
| A background task scans, and acknowledgements wait for it | The same stall. Without the wait, a write is acknowledged after a deletion. Not built. |
| **Look up the names that inotify reports** | 7 files instead of 1,644, which are those that the run wrote. |
