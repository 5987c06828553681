"""The client side of TLS 1.3 (RFC 8446), for the load generator only: it neither authenticates nor keeps secrets.

The server does the same work as for a store, because the ClientHello is that of the store's own TLS context. OpenSSL
3.0 costs a client three times the server's CPU time, which made the generator the bottleneck.
"""

import hmac
import ssl
from hashlib import sha384

from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

_BLOCK_BYTES = 128
_ZEROS = bytes(48)
_EMPTY_HASH = sha384().digest()
_CIPHER_SUITE = b"\x13\x02"  # TLS_AES_256_GCM_SHA384
_KEY_SHARE_HEADER = b"\x00\x17\x00\x41"  # secp256r1, 65 bytes
_POINT_BYTES = 65
_RECORD_HEADER_BYTES = 5
_TAG_BYTES = 16
_CHANGE_CIPHER_SPEC, _ALERT, _HANDSHAKE, _APPLICATION_DATA = range(20, 24)
_CHANGE_CIPHER_SPEC_RECORD = b"\x14\x03\x03\x00\x01\x01"
_FINISHED_HEADER = b"\x14\x00\x00\x30"


def _compute_hmac(key: bytes, message: bytes) -> bytes:
    """RFC 2104, for a key of at most one block. OpenSSL 3.0 takes three times as long, to look up the algorithm."""
    key = key.ljust(_BLOCK_BYTES, b"\0")
    return sha384(key.translate(hmac.trans_5C) + sha384(key.translate(hmac.trans_36) + message).digest()).digest()


def _expand_label(secret: bytes, label: bytes, context: bytes = b"", length: int = len(_ZEROS)) -> bytes:
    info = b"\0%c%ctls13 %s%c%s\1" % (length, len(label) + 6, label, len(context), context)
    return _compute_hmac(secret, info)[:length]


def _derive_next_secret(secret: bytes, key_material: bytes) -> bytes:
    return _compute_hmac(_expand_label(secret, b"derived", _EMPTY_HASH), key_material)


def _find_point(hello: bytes) -> slice:
    start = hello.rindex(_KEY_SHARE_HEADER) + len(_KEY_SHARE_HEADER)
    return slice(start, start + _POINT_BYTES)


_EARLY_SECRET = _compute_hmac(_ZEROS, _ZEROS)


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

    def __init__(self, secret: bytes) -> None:
        self.secret = secret
        self._cipher = AESGCM(_expand_label(secret, b"key", length=32))
        self._iv = int.from_bytes(_expand_label(secret, b"iv", length=12))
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
                if content[: -len(_ZEROS)].endswith(_FINISHED_HEADER):
                    self._start_application_keys()
            elif content_type == _ALERT and not data:
                raise ConnectionResetError(f"the server sent the TLS alert {content[1]}")
        self._unparsed = unparsed
        return data

    def _start_handshake_keys(self, server_hello: bytes) -> None:
        cipher_suite = server_hello[39 + server_hello[38] :][:2]  # After the random bytes and the session ID.
        if cipher_suite != _CIPHER_SUITE:
            raise NotImplementedError(f"the server chose cipher suite {cipher_suite.hex()}, not {_CIPHER_SUITE.hex()}")
        shared_secret = server_hello[_find_point(server_hello)][1 : 1 + _POINT_BYTES // 2]
        self._secret = _derive_next_secret(_EARLY_SECRET, shared_secret)
        self._transcript += server_hello
        self._change_ciphers(b"hs traffic")

    def _start_application_keys(self) -> None:
        finished_key = _expand_label(self._writer.secret, b"finished")
        finished = _FINISHED_HEADER + _compute_hmac(finished_key, self._hash_transcript())
        self.finished_records = _CHANGE_CIPHER_SPEC_RECORD + self._writer.encrypt_record(_HANDSHAKE, finished)
        self._secret = _derive_next_secret(self._secret, _ZEROS)
        self._change_ciphers(b"ap traffic")

    def _change_ciphers(self, label: bytes) -> None:
        transcript_hash = self._hash_transcript()
        self._writer = _RecordCipher(_expand_label(self._secret, b"c " + label, transcript_hash))
        self._reader = _RecordCipher(_expand_label(self._secret, b"s " + label, transcript_hash))

    def _hash_transcript(self) -> bytes:
        return sha384(self._transcript).digest()
