"""The record of a run: what the clients sent and received. All times are from the recorder's monotonic clock."""

import pickle
from dataclasses import dataclass, field
from pathlib import Path

from wire import NodeStatus, Reply


@dataclass(slots=True)
class Attempt:
    """One request on one connection. The attempts of a call share `session_id` and `sequence`."""

    node_id: int
    connection_id: int
    request_type: int
    session_id: int
    sequence: int
    mark: int
    payload: bytes
    send_time_ns: int
    reply: Reply | None = None
    reply_time_ns: int = 0
    is_disconnected: bool = False  # The connection closed, or the attempt was abandoned, before a reply arrived.
    request_number: int = 0  # Nonzero if it was sent in datagrams.
    # With their arrival times. The network could have delivered any of these in place of `reply`.
    ignored_replies: tuple[tuple[Reply, int], ...] = ()


@dataclass(slots=True)
class Subscription:
    """The payloads of the entry frames that one stream connection delivered."""

    node_id: int
    first_index: int
    frames: list[bytes] = field(default_factory=list)
    error_reason: int = 0


@dataclass
class History:
    attempts: list[Attempt] = field(default_factory=list)  # In send order.
    unsolicited_replies: list[Reply] = field(default_factory=list)
    invalid_packets: list[str] = field(default_factory=list)
    subscriptions: list[Subscription] = field(default_factory=list)
    statuses: list[NodeStatus] = field(default_factory=list)
    # Submits to the product's library, whose session and sequence are unknown. If the submit itself refused the
    # request, reply_time_ns equals send_time_ns.
    library_calls: list[Attempt] = field(default_factory=list)
    archive_files: dict[str, bytes] | None = None  # By name. None if no archiver ran.
    archiver_failures: list[str] = field(default_factory=list)
    listings: list[bytes] = field(default_factory=list)  # Outputs of `flatlog ledger list`.
    result_tails: list[tuple[range, bytes]] = field(default_factory=list)  # Indexes, and their `tail --results`.
    is_final_listing_missing: bool = False
    # After the last fault: the index of one more command, and new subscriptions to every voter and observer.
    final_index: int = 0
    final_node_ids: list[int] = field(default_factory=list)
    final_subscriptions: list[Subscription] = field(default_factory=list)


def save_history(history: History, path: Path) -> None:
    with path.open("wb") as file:
        pickle.dump(history, file)


def load_history(path: Path) -> History:
    """The file is a pickle, so load only one that recorder.py wrote."""
    with path.open("rb") as file:
        history: History = pickle.load(file)
    return history
