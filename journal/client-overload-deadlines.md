# The client's two overload deadlines

A model's review noted that `OverloadLimit` and `DatagramChannel` each keep a deadline of 500 ms after a refusal, and that
the two end differently. By reading, neither difference can give a wrong answer or a stall, so both stay.

- **The limit ends first** when the session has no unfinished request. Otherwise a limit of zero would refuse everything
  without asking the leader. The session then stays on TCP for the rest of the 500 ms, which has the same outcomes.
- **The limit ends last** if the refusal was a registration's, or if the request finished after its refusal. The session
  may then use datagrams while it is limited, and refuses further submits while one is unanswered. Such a `busy` is true,
  because nothing was sent. It ends when the unfinished requests do, and at the latest after 500 ms.

Send order does not depend on either deadline: a session changes its carrier only while nothing is unanswered.

Both deadlines were later removed, with the [move to TCP](overload.md#admission-by-measured-delay).
