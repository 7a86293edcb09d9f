# Datagram channels could be replaced without a limit

Found by a model's reading of the code. In one run, a flood of `open_datagram_channel` delayed other clients by 160 to
450 ms.

**Cause.** The agent derives keys for each such request, outside flow control. The replay window also knew only 8 bits
of a channel's generation, so after 256 replacements a packet that a stalled worker held could move the new channel's
window.

**Fix.** A connection opens 8 channels at once and then one per millisecond; further requests get `busy`. A worker
compares the whole generation.

**Cost.** None for a client that opens one channel at a time.

**Tests.** `FlowControlScenario.BurstOfChannelRequestsIsRefused` and
`DatagramChannelTableTest.PacketIsRejectedAfterAnyNumberOfReplacements`.
