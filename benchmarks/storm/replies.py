"""Replies of the peers, in fedbandit's format and of the same size."""

from fedbandit.protocol.catalogue import Catalogue
from fedbandit.protocol.codec import encode_message
from fedbandit.protocol.messages import Acknowledgement, Grant, Ledger, UploadReply
from fedbandit.protocol.view import View, ViewVersion
from fedbandit.simulation.initial_model import encode_initial_model


def _build_ledger(sequence: int, digest: bytes) -> Ledger:
    return Ledger(sequence, digest, sequence, 1, 245_000_000, 0, 245_000_000, 10**9, 0.0)


def encode_grant(sequence: int, digest: bytes) -> bytes:
    return encode_message(Grant(sequence, digest, ViewVersion(1, 1), _build_ledger(sequence, digest)))


def encode_upload_reply(sequence: int, digest: bytes, position: int, estimates: bytes) -> bytes:
    version = ViewVersion(1, position)
    view = View(version, 0.0, None, estimates)
    return encode_message(
        UploadReply(Acknowledgement(sequence, digest, version), view, _build_ledger(sequence, digest))
    )


def build_estimates(catalogue: Catalogue) -> bytes:
    return encode_initial_model(catalogue, catalogue.campaign_start_s, 1_500, 10**9)
