"""The packet protection of docs/reference/datagram-protocol.md#protection."""

import hashlib
import struct
import tempfile
from pathlib import Path
from ssl import SSLContext

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

EXPORTER_LABEL = b"EXPERIMENTAL flatlog datagram"


def expand_label(secret: bytes, label: bytes, context: bytes, size_bytes: int) -> bytes:
    """HKDF-Expand-Label of RFC 8446. The size of `secret` selects the hash function."""
    label = b"tls13 " + label
    info = struct.pack(">HB", size_bytes, len(label)) + label + bytes([len(context)]) + context
    return HKDFExpand(hashes.SHA384() if len(secret) == 48 else hashes.SHA256(), size_bytes, info).derive(secret)


class KeyLog:
    """Computes the TLS exporter, which the `ssl` module lacks, from the key log of `context`."""

    def __init__(self, context: SSLContext) -> None:
        self.file = tempfile.NamedTemporaryFile()
        context.keylog_filename = self.file.name

    def export_root_secret(self) -> bytes:
        """Returns the value for the context's most recent connection."""
        lines = Path(self.file.name).read_text().splitlines()
        secret = bytes.fromhex(next(line for line in reversed(lines) if line.startswith("EXPORTER_SECRET")).split()[2])
        empty_hash = hashlib.new(f"sha{8 * len(secret)}").digest()
        return expand_label(expand_label(secret, EXPORTER_LABEL, empty_hash, len(secret)), b"exporter", empty_hash, 32)


class PacketKey:
    """The key of one sender on one channel."""

    def __init__(self, root_secret: bytes, sender_label: bytes, channel_id: int) -> None:
        secret = expand_label(root_secret, sender_label, channel_id.to_bytes(8, "little"), 32)
        self.cipher = AESGCM(expand_label(secret, b"quic key", b"", 16))
        self.iv = int.from_bytes(expand_label(secret, b"quic iv", b"", 12), "big")

    def encrypt_body(self, packet_number: int, header: bytes, body: bytes) -> bytes:
        return self.cipher.encrypt((self.iv ^ packet_number).to_bytes(12, "big"), body, header)

    def decrypt_body(self, packet_number: int, header: bytes, ciphertext: bytes) -> bytes:
        """Raises cryptography.exceptions.InvalidTag."""
        return self.cipher.decrypt((self.iv ^ packet_number).to_bytes(12, "big"), ciphertext, header)
