"""Exceptions for configuration, connections and subscriptions."""

from collections.abc import Sequence


class FlatlogError(Exception):
    """Base class of this package's exceptions."""


class ConfigError(FlatlogError):
    """`cluster.toml` or a TLS file is missing or invalid."""


class TransportError(FlatlogError):
    """A connection failed. It is no OSError, so that its handlers cannot catch a signal handler's TimeoutError."""


class TransportTimeoutError(TransportError):
    """A node did not answer by a deadline."""


class ProtocolError(FlatlogError):
    """A node sent bytes that violate the protocol."""


class HandshakeError(FlatlogError):
    """A node or its certificate does not match the configuration. A retry gets the same answer."""


class ChecksumError(ProtocolError):
    """An entry is corrupt, or does not continue the entries before it."""


class NotRetainedError(FlatlogError):
    """No reachable node still has entry `index`. The oldest one that a node has is `first_available_index`.

    That includes the indexes that a restore lost, which the restored cluster never uses. The members and observers
    `unanswered_node_ids` may still have it. If there are any, a later read may return it.
    """

    def __init__(self, index: int, first_available_index: int, unanswered_node_ids: Sequence[int] = ()) -> None:
        super().__init__(index, first_available_index)
        self.unanswered_node_ids = list(unanswered_node_ids)
        self.index = index
        self.first_available_index = first_available_index

    def __str__(self) -> str:
        if self.unanswered_node_ids:
            return (
                f"index={self.index} may be retained only by unanswered_node_ids={self.unanswered_node_ids}; to skip "
                "nothing, start them and read again. The others have "
                f"first_available_index={self.first_available_index}"
            )
        return (
            f"index={self.index} is no longer retained; subscribe from "
            f"first_available_index={self.first_available_index}, or read the older entries from an archive"
        )


class BeyondLogError(FlatlogError):
    """The entry before `index` is not committed, so the position comes from another cluster."""

    def __init__(self, index: int, commit_index: int) -> None:
        super().__init__(index, commit_index)
        self.index = index
        self.commit_index = commit_index

    def __str__(self) -> str:
        return (
            f"index={self.index} is beyond the end of the log, which has commit_index={self.commit_index}; if the "
            "cluster was restored or created anew, reconcile the commands that were read from the old one"
        )
