# The output path of `flatlog tail`

**Problem.** `tail` should keep up with replay. Its lines average 470 bytes on the peak mix, mostly user data in hexadecimal.

**Options.** A JSON library was not tried: nlohmann-json cannot hold a 128-bit hold id as a number. The first version used compiled fmt format strings, a table of digit pairs for the hexadecimal, and fmt's 128-bit formatting. The second converts 16 bytes at a time with compiler vectors, and splits a hold id into 19-digit parts.

538,177 lines (253 MB) to /dev/null, from a compact three-replica cluster on a busy machine, alternating, with identical output:

| Version | Wall time, s | User CPU, s |
|---|---|---|
| Table and 128-bit fmt | 0.545, 0.360, 0.570 | 0.395, 0.273, 0.481 |
| Vectors and 64-bit parts | 0.313, 0.358, 0.334 | 0.280, 0.220, 0.226 |

That is 1.5 to 1.7 million lines/s, process start and stream verification included. The two changes were measured only together, and the noise is as large as the gain. The remainder has not been profiled.
