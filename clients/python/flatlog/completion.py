"""The final outcome of a command or query."""

from typing import NamedTuple

from .errors import FlatlogError
from .protocol import Reason, Status


class Completion(NamedTuple):
    """`log_index` and `result` are set for Status.OK. `detail` describes a failure that no node reported."""

    status: Status
    log_index: int = 0
    result: bytes = b""
    reason: Reason = Reason.NONE
    detail: str = ""

    def raise_for_status(self) -> "Completion":
        """Returns this completion if its status is OK. Raises OutcomeUnknownError or RefusedError otherwise."""
        if self.status is Status.OK:
            return self
        raise OutcomeUnknownError(self) if self.status is Status.OUTCOME_UNKNOWN else RefusedError(self)


class RequestError(FlatlogError):
    """A command or query did not end with Status.OK."""

    def __init__(self, completion: Completion) -> None:
        super().__init__(completion)
        self.completion = completion

    def __str__(self) -> str:
        status, _, _, reason, detail = self.completion
        return f"status={status.name.lower()} reason={reason.name.lower()} {detail}".rstrip()


class RefusedError(RequestError):
    """The request was not applied and never will be, so it is safe to submit it again."""


class OutcomeUnknownError(RequestError):
    """The command may have been applied, or may still be. Submitting it again can apply it twice."""

    deposit_id: int = 0  # From Ledger.deposit. Unless it is 0, a retry with it is applied only once.
