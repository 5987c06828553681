"""The client side of TLS 1.3 (RFC 8446), for the load generator only: it neither authenticates nor keeps secrets.

The server does the same work as for a store, because the ClientHello is that of the store's own TLS context. OpenSSL
3.0 costs a client three times the server's CPU time, which made the generator the bottleneck.
"""

import hmac
import ssl
from collections.abc import Callable
from hashlib import sha256, sha384

from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

_KEY_SHARE_HEADER = b"\x00\x17\x00\x41"  # secp256r1, 65 bytes
_POINT_BYTES = 65
_RECORD_HEADER_BYTES = 5
_TAG_BYTES = 16
_CHANGE_CIPHER_SPEC, _ALERT, _HANDSHAKE, _APPLICATION_DATA = range(20, 24)
_CHANGE_CIPHER_SPEC_RECORD = b"\x14\x03\x03\x00\x01\x01"


class _CipherSuite:
    """AES-GCM with keys of `key_bytes`, and the key schedule of `create_hash`."""

    def __init__(self, create_hash: Callable, key_bytes: int) -> None:
        empty = create_hash()
        self.create_hash, self.key_bytes, self.zeros = create_hash, key_bytes, bytes(empty.digest_size)
        self.finished_header = b"\x14" + empty.digest_size.to_bytes(3)
        self._block_bytes, self._empty_hash = empty.block_size, empty.digest()
        self.early_secret = self.compute_hmac(self.zeros, self.zeros)

    def compute_hmac(self, key: bytes, message: bytes) -> bytes:
        """RFC 2104, for a key of at most one block. OpenSSL 3.0 takes three times as long, to look up the algorithm."""
        key = key.ljust(self._block_bytes, b"\0")
        inner = self.create_hash(key.translate(hmac.trans_36) + message).digest()
        return self.create_hash(key.translate(hmac.trans_5C) + inner).digest()

    def expand_label(self, secret: bytes, label: bytes, context: bytes = b"", length: int = 0) -> bytes:
        length = length or len(self.zeros)
        info = b"\0%c%ctls13 %s%c%s\1" % (length, len(label) + 6, label, len(context), context)
        return self.compute_hmac(secret, info)[:length]

    def derive_next_secret(self, secret: bytes, key_material: bytes) -> bytes:
        return self.compute_hmac(self.expand_label(secret, b"derived", self._empty_hash), key_material)


_CIPHER_SUITES = {b"\x13\x01": _CipherSuite(sha256, 16), b"\x13\x02": _CipherSuite(sha384, 32)}


def _find_point(hello: bytes) -> slice:
    start = hello.rindex(_KEY_SHARE_HEADER) + len(_KEY_SHARE_HEADER)
    return slice(start, start + _POINT_BYTES)


class ClientHello:
    """The first record that `context` sends, with the key share of the private key 1.

    The shared secret is then the x coordinate of the server's share. The server's multiplication takes constant time.
    """

    def __init__(self, context: ssl.SSLContext, host: str) -> None:
        output = ssl.MemoryBIO()
        try:
            context.wrap_bio(ssl.MemoryBIO(), output, server_hostname=host).do_handshake()
        except ssl.SSLWantReadError:
            record = bytearray(output.read())
        public_key = ec.derive_private_key(1, ec.SECP256R1()).public_key()
        record[_find_point(record)] = public_key.public_bytes(Encoding.X962, PublicFormat.UncompressedPoint)
        self.record = bytes(record)


class _RecordCipher:
    """One direction of a connection, under one traffic secret."""

    def __init__(self, suite: _CipherSuite, secret: bytes) -> None:
        self.secret = secret
        self._cipher = AESGCM(suite.expand_label(secret, b"key", length=suite.key_bytes))
        self._iv = int.from_bytes(suite.expand_label(secret, b"iv", length=12))
        self._record_count = 0

    def encrypt_record(self, content_type: int, content: bytes) -> bytes:
        header = b"\x17\x03\x03" + (len(content) + 1 + _TAG_BYTES).to_bytes(2)
        return header + self._cipher.encrypt(self._take_nonce(), b"%s%c" % (content, content_type), header)

    def decrypt_record(self, header: bytes, payload: bytes) -> tuple[int, bytes]:
        plaintext = self._cipher.decrypt(self._take_nonce(), payload, header).rstrip(b"\0")
        return plaintext[-1], plaintext[:-1]

    def _take_nonce(self) -> bytes:
        self._record_count += 1
        return (self._iv ^ (self._record_count - 1)).to_bytes(12)


class TlsSession:
    """Without I/O. Send `hello.record`, pass input to `receive_bytes`, and send `finished_records` once it is set."""

    def __init__(self, hello: ClientHello) -> None:
        self.finished_records = b""
        self._transcript = hello.record[_RECORD_HEADER_BYTES:]
        self._unparsed = b""

    def encrypt_data(self, data: bytes) -> bytes:
        """`data` must fit in one record of 16 KiB."""
        return self._writer.encrypt_record(_APPLICATION_DATA, data)

    def receive_bytes(self, received: bytes) -> bytes:
        """Return the application data of the records that `received` completes."""
        unparsed, data = self._unparsed + received, b""
        while len(unparsed) >= (end := _RECORD_HEADER_BYTES + int.from_bytes(unparsed[3:_RECORD_HEADER_BYTES])):
            header, content, unparsed = (
                unparsed[:_RECORD_HEADER_BYTES],
                unparsed[_RECORD_HEADER_BYTES:end],
                unparsed[end:],
            )
            content_type = header[0]
            if content_type == _HANDSHAKE:
                self._start_handshake_keys(content)
                continue
            if content_type == _APPLICATION_DATA:
                content_type, content = self._reader.decrypt_record(header, content)
            if content_type == _APPLICATION_DATA:
                data += content
            elif content_type == _HANDSHAKE and not self.finished_records:
                self._transcript += content
                if content[: -len(self._suite.zeros)].endswith(self._suite.finished_header):
                    self._start_application_keys()
            elif content_type == _ALERT and not data:
                raise ConnectionResetError(f"the server sent the TLS alert {content[1]}")
        self._unparsed = unparsed
        return data

    def _start_handshake_keys(self, server_hello: bytes) -> None:
        cipher_suite = server_hello[39 + server_hello[38] :][:2]  # After the random bytes and the session ID.
        if cipher_suite not in _CIPHER_SUITES:
            raise NotImplementedError(f"the server chose cipher suite {cipher_suite.hex()}, which is not AES-GCM")
        self._suite = _CIPHER_SUITES[cipher_suite]
        shared_secret = server_hello[_find_point(server_hello)][1 : 1 + _POINT_BYTES // 2]
        self._secret = self._suite.derive_next_secret(self._suite.early_secret, shared_secret)
        self._transcript += server_hello
        self._change_ciphers(b"hs traffic")

    def _start_application_keys(self) -> None:
        finished_key = self._suite.expand_label(self._writer.secret, b"finished")
        finished = self._suite.finished_header + self._suite.compute_hmac(finished_key, self._hash_transcript())
        self.finished_records = _CHANGE_CIPHER_SPEC_RECORD + self._writer.encrypt_record(_HANDSHAKE, finished)
        self._secret = self._suite.derive_next_secret(self._secret, self._suite.zeros)
        self._change_ciphers(b"ap traffic")

    def _change_ciphers(self, label: bytes) -> None:
        transcript_hash = self._hash_transcript()
        self._writer = _RecordCipher(
            self._suite, self._suite.expand_label(self._secret, b"c " + label, transcript_hash)
        )
        self._reader = _RecordCipher(
            self._suite, self._suite.expand_label(self._secret, b"s " + label, transcript_hash)
        )

    def _hash_transcript(self) -> bytes:
        return self._suite.create_hash(self._transcript).digest()
