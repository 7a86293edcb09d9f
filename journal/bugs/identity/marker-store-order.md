# The compiler could reorder the marker's stores

**Found by.** An independent model reviewer, from the code.

**Symptom.** None was seen. A kill could have left a partial state as the current one.

**Cause.** A release store keeps earlier stores before it, but not later ones after it. Two inlined calls of
`store_state` could overwrite the current copy before the count had left it.

**Fix.** A signal fence precedes the copy. A kill observes one thread between two instructions, as a signal handler
does, so no hardware fence is needed.

**Cost.** No instruction.

**Tests.** None: no test can make a compiler choose that order.
