"""Client for flatlog, a replicated command log: commands, queries and subscriptions."""

from .card import CardLedger
from .client import Client
from .completion import Completion, OutcomeUnknownError, RefusedError, RequestError
from .config import Config, Node, load_config
from .errors import BeyondLogError, ChecksumError, ConfigError, FlatlogError, HandshakeError, NotRetainedError
from .ledger import Ledger
from .protocol import Reason, Status
from .subscription import Command, Subscription

__all__ = [
    "BeyondLogError",
    "CardLedger",
    "ChecksumError",
    "Client",
    "Command",
    "Completion",
    "Config",
    "ConfigError",
    "FlatlogError",
    "HandshakeError",
    "Ledger",
    "Node",
    "NotRetainedError",
    "OutcomeUnknownError",
    "Reason",
    "RefusedError",
    "RequestError",
    "Status",
    "Subscription",
    "load_config",
]
