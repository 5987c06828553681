"""A private certificate authority with ECDSA P-256 keys.

A server certificate authenticates a replica to stores. A peer certificate also authenticates it as a client, which
admits it to the log. A rotated authority is also signed by its predecessor, so that stores need no new file at once.
"""

import hmac
import ipaddress
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from fedbandit.protocol.errors import ConfigurationError
from fedbandit.protocol.files import write_atomically

AUTHORITY_VALIDITY = timedelta(days=3650)
CERTIFICATE_VALIDITY = timedelta(days=825)
VALIDITY_START = datetime(1970, 1, 1, tzinfo=UTC)
"""A later start would protect nothing, and would cut off every host whose clock is behind it."""


@dataclass(frozen=True, slots=True)
class Credential:
    """A certificate and its private key."""

    certificate: x509.Certificate
    private_key: ec.EllipticCurvePrivateKey

    @classmethod
    def load(cls, certificate_path: Path, key_path: Path) -> Self:
        """Load the key and its certificate. `certificate_path` may be a bundle."""
        try:
            certificates = x509.load_pem_x509_certificates(certificate_path.read_bytes())
            private_key = serialization.load_pem_private_key(key_path.read_bytes(), password=None)
        except (OSError, TypeError, ValueError) as error:
            raise ConfigurationError(f"cannot load {certificate_path} and {key_path}: {error}") from error
        if not isinstance(private_key, ec.EllipticCurvePrivateKey):
            raise ConfigurationError(f"{key_path} is not an ECDSA key")
        for certificate in certificates:
            if certificate.public_key() == private_key.public_key():
                return cls(certificate, private_key)
        raise ConfigurationError(f"{certificate_path} has no certificate for the key {key_path}")

    @property
    def certificate_pem(self) -> bytes:
        return self.certificate.public_bytes(serialization.Encoding.PEM)

    def derive_key(self, purpose: bytes) -> bytes:
        """Return a secret that reveals neither the private key nor the secret of another `purpose`."""
        return hmac.digest(str(self.private_key.private_numbers().private_value).encode(), purpose, "sha256")

    def save(self, certificate_path: Path, key_path: Path, chain: Iterable[x509.Certificate] = ()) -> None:
        """Write both as PEM, with `chain` after the certificate."""
        self.save_key(key_path)
        write_bundle(certificate_path, [self.certificate, *chain])

    def save_key(self, key_path: Path) -> None:
        """Only the owner can read the file."""
        key_pem = self.private_key.private_bytes(
            serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )
        write_atomically(key_path, key_pem)


@dataclass(frozen=True, slots=True)
class Validity:
    start: datetime
    end: datetime

    def check_clock(self) -> None:
        if not self.start <= (now := datetime.now(UTC)) <= self.end:
            raise ConfigurationError(
                f"this host's clock reads {now:%F %R} UTC, but its certificate is valid from {self.start:%F %R} to "
                f"{self.end:%F %R}; correct the clock, or run `fedbandit certificates renew`"
            )


def read_bundle(path: Path) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(path.read_bytes())
    except (OSError, ValueError) as error:
        raise ConfigurationError(f"cannot load {path}: {error}") from error


def read_validity(certificate_path: Path, ca_path: Path) -> Validity:
    """Return the period in which both the certificate and the authority that signed it are valid."""
    certificate = read_bundle(certificate_path)[0]
    chain = [certificate, *(item for item in read_bundle(ca_path) if item.subject == certificate.issuer)]
    return Validity(max(item.not_valid_before_utc for item in chain), min(item.not_valid_after_utc for item in chain))


def write_bundle(path: Path, certificates: Iterable[x509.Certificate]) -> None:
    content = b"".join(certificate.public_bytes(serialization.Encoding.PEM) for certificate in certificates)
    write_atomically(path, content, mode=0o644)


def create_authority(name: str) -> Credential:
    private_key = ec.generate_private_key(ec.SECP256R1())
    # The key identifier keeps the subjects in a rotation bundle distinct.
    key_identifier = x509.SubjectKeyIdentifier.from_public_key(private_key.public_key()).digest.hex()
    subject = x509.Name(
        [x509.NameAttribute(NameOID.COMMON_NAME, name), x509.NameAttribute(NameOID.SERIAL_NUMBER, key_identifier[:8])]
    )
    expiry = datetime.now(UTC) + AUTHORITY_VALIDITY
    builder = _create_builder(subject, private_key, expiry, is_authority=True).issuer_name(subject)
    return Credential(builder.sign(private_key, hashes.SHA256()), private_key)


def backdate_authority(authority: Credential) -> Credential:
    """Return the same authority, valid from `VALIDITY_START`. A peer may trust either certificate."""
    subject, expiry = authority.certificate.subject, authority.certificate.not_valid_after_utc
    builder = _create_builder(subject, authority.private_key, expiry, is_authority=True).issuer_name(subject)
    return Credential(builder.sign(authority.private_key, hashes.SHA256()), authority.private_key)


def cross_sign_authority(predecessor: Credential, successor: Credential) -> x509.Certificate:
    """Return a certificate by which a peer that trusts only `predecessor` accepts what `successor` signs."""
    subject, expiry = successor.certificate.subject, successor.certificate.not_valid_after_utc
    builder = _create_builder(subject, successor.private_key, expiry, is_authority=True)
    return _sign_certificate(builder, predecessor)


def compute_certificate_expiry(authority: Credential) -> datetime:
    return min(datetime.now(UTC) + CERTIFICATE_VALIDITY, authority.certificate.not_valid_after_utc)


def issue_server_certificate(authority: Credential, name: str, hosts: Sequence[str]) -> Credential:
    """Issue a certificate for an HTTPS listener that is reached at any of `hosts` (names or IP addresses)."""
    return _issue_certificate(authority, name, hosts, [ExtendedKeyUsageOID.SERVER_AUTH])


def issue_peer_certificate(authority: Credential, name: str, hosts: Sequence[str]) -> Credential:
    """Issue a certificate for mutual TLS between replicas. `hosts` must include the member's `host`."""
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    return _issue_certificate(authority, name, hosts, usages)


def _issue_certificate(
    authority: Credential, name: str, hosts: Sequence[str], usages: list[x509.ObjectIdentifier]
) -> Credential:
    private_key = ec.generate_private_key(ec.SECP256R1())
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])
    builder = (
        _create_builder(subject, private_key, compute_certificate_expiry(authority), is_authority=False)
        .add_extension(x509.SubjectAlternativeName(map(_parse_host, dict.fromkeys(hosts))), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
    )
    return Credential(_sign_certificate(builder, authority), private_key)


def _sign_certificate(builder: x509.CertificateBuilder, authority: Credential) -> x509.Certificate:
    identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.private_key.public_key())
    builder = builder.issuer_name(authority.certificate.subject).add_extension(identifier, critical=False)
    return builder.sign(authority.private_key, hashes.SHA256())


def _create_builder(
    subject: x509.Name, private_key: ec.EllipticCurvePrivateKey, expiry: datetime, *, is_authority: bool
) -> x509.CertificateBuilder:
    key_usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(private_key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(VALIDITY_START)
        .not_valid_after(expiry)
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(private_key.public_key()), critical=False)
    )


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
