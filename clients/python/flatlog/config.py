"""Reads the keys of `cluster.toml` that a client needs."""

import ipaddress
import os
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from .errors import ConfigError

_Value = TypeVar("_Value")


@dataclass(frozen=True)
class Node:
    """The id and address of a replica or observer."""

    id: int
    host: str
    port: int

    def __str__(self) -> str:
        return f"node {self.id} ({self.host}:{self.port})"


@dataclass(frozen=True)
class Config:
    """How to reach a cluster. `tls_directory` is None for plaintext."""

    cluster_id: int
    replicas: tuple[Node, ...]
    observers: tuple[Node, ...] = ()
    tls_directory: Path | None = None
    insecure: bool = False
    election_timeout_s: float = 0.1

    def check_transport(self, node: Node) -> None:
        """Raises ConfigError if a connection to `node` would be plaintext outside loopback without `insecure`."""
        if self.tls_directory is None and not self.insecure and not _is_loopback(node.host):
            raise ConfigError(f"{node} is not on loopback; set tls = true, or insecure = true for plaintext")


ConfigSource = Config | str | os.PathLike[str]


def load_config(path: str | os.PathLike[str]) -> Config:
    """Reads a `cluster.toml`, ignoring the keys that only nodes use. Raises ConfigError."""
    try:
        table = tomllib.loads(Path(path).read_text(encoding="utf-8-sig"))
        return _parse_config(table, Path(path).absolute().parent)
    except OSError as error:
        raise ConfigError(f"cannot read {path}: {error.strerror}; pass the cluster.toml of `flatlog init`") from error
    except ValueError as error:
        raise ConfigError(f"{path}: {error}") from error


def resolve_config(source: ConfigSource) -> Config:
    """Returns `source`, loaded first if it is a path."""
    return source if isinstance(source, Config) else load_config(source)


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _get_value(table: dict[str, Any], key: str, value_type: type[_Value], default: _Value | None = None) -> _Value:
    value = table.get(key, default)
    if value is None:
        raise ValueError(f"the required key {key} is missing")
    if not isinstance(value, value_type) or isinstance(value, bool) != (value_type is bool):
        raise ValueError(f"{key}={value!r} is not of type {value_type.__name__}")
    return value


def _get_positive_integer(table: dict[str, Any], key: str, bit_count: int, default: int | None = None) -> int:
    value = _get_value(table, key, int, default)
    if not 0 < value < 1 << bit_count:
        raise ValueError(f"{key}={value} is not between 1 and {(1 << bit_count) - 1}")
    return value


def _parse_nodes(table: dict[str, Any], key: str) -> tuple[Node, ...]:
    nodes = table.get(key, [])
    if not isinstance(nodes, list) or not all(isinstance(node, dict) for node in nodes):
        raise ValueError(f"{key} is not an array of tables; write [[{key}]]")
    return tuple(
        Node(_get_positive_integer(node, "id", 32), _get_value(node, "host", str),
             _get_positive_integer(node, "port", 16))
        for node in nodes
    )


def _parse_config(table: dict[str, Any], directory: Path) -> Config:
    tls_directory = directory / _get_value(table, "tls_directory", str, "tls")
    config = Config(
        cluster_id=_get_positive_integer(table, "cluster_id", 64),
        replicas=_parse_nodes(table, "replica"),
        observers=_parse_nodes(table, "observer"),
        tls_directory=tls_directory if _get_value(table, "tls", bool, False) else None,
        insecure=_get_value(table, "insecure", bool, False),
        election_timeout_s=_get_positive_integer(table, "election_timeout_ms", 32, 100) / 1000,
    )
    if not config.replicas:
        raise ValueError("there is no [[replica]] table")
    return config
