# One HTTP header took memory without limit

**Found by.** An independent model tester of the event server.

**Symptom.** A request of endless four-byte fields, without a certificate, grew the event server by 512 MiB within seconds.

**Cause.** Beast 1.81 compares `header_limit` only with the bytes that it has not parsed yet.

**Fix.** The stream counts its reads, and fails a header after 16 KiB. The same holds for responses in `flatlog history`, whose buffer is also
bounded, for chunk trailers. A response is written in parts of 128 KiB instead of being copied whole. A node's metrics port uses libmicrohttpd and was
not affected: 3,000 connections with such headers added 2 MiB.

**Test.** `test_request_header_of_short_fields_is_refused`, `test_response_header_of_short_fields_is_refused`.
