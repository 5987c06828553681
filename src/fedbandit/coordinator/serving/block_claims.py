"""The claims of quotas among the blocks of one round. Their rules are those of a single request."""

import bisect
import itertools
from collections.abc import Iterator, Sequence

from fedbandit.coordinator.caps.records import ClaimGeneration, ClaimQuotas
from fedbandit.coordinator.caps.serving import GrantInputs, GrantSelection, find_newer_generation
from fedbandit.coordinator.caps.transitions import is_claim_recorded
from fedbandit.coordinator.serving.block_messages import RequestBlock
from fedbandit.coordinator.state.coordinator_state import CoordinatorState
from fedbandit.learning.arrays import BoolArray, IndexArray


class BlockClaims:
    """Indexes count through the requests of all blocks. A mask of requests has only authenticated ones."""

    def __init__(self, state: CoordinatorState, blocks: Sequence[RequestBlock], store_indexes: IndexArray) -> None:
        self._starts = list(itertools.accumulate([len(block.store_ids) for block in blocks], initial=0))
        claims = [
            (start + x[0], *x[1:]) for start, block in zip(self._starts, blocks, strict=False) for x in block.claims
        ]
        self._indexes = [each[0] for each in claims]
        self._claims = [
            (index, store_index, claim, None if has_waited else _convert_claim(state, claim))
            for (index, claim, has_waited), store_index in zip(
                claims, store_indexes[self._indexes].tolist(), strict=True
            )
        ]
        """With the command to log. A wiped store's earlier state can have sent a download that has waited."""

    def list_commands(self, state: CoordinatorState, is_accepted: BoolArray) -> list[ClaimQuotas]:
        return [
            command
            for _, store_index, _, command in self._select_claims(is_accepted)
            if command is not None and not is_claim_recorded(state.quotas, store_index, command)
        ]

    def list_declined_indexes(self, state: CoordinatorState, is_accepted: BoolArray) -> list[int]:
        """Those whose claims have not taken effect, or are from an outdated copy of the holder."""
        return [
            index
            for index, store_index, claim, command in self._select_claims(is_accepted)
            if (command is not None and not is_claim_recorded(state.quotas, store_index, command))
            or find_newer_generation(state, store_index, claim.holder.holder_id, claim.generation)
        ]

    def select_grants(
        self, state: CoordinatorState, fits_grant: BoolArray
    ) -> Iterator[tuple[list[int], GrantInputs | None]]:
        """Yield for each block which of its requests get a grant, and the inputs of those grants."""
        indexes, claimants = [], []
        for index, store_index, claim, command in self._select_claims(fits_grant):
            if command is not None or state.quotas.is_holder(store_index, claim.holder.holder_id):
                indexes.append(index)
                claimants.append((store_index, claim.holder.holder_id, claim.cursor))
        selection = GrantSelection(state, claimants) if claimants else None
        for block_start, block_end in itertools.pairwise(self._starts):
            start, end = bisect.bisect_left(indexes, block_start), bisect.bisect_left(indexes, block_end)
            inputs = selection.extract_inputs(start, end) if selection and start < end else None
            yield [index - block_start for index in indexes[start:end]], inputs

    def _select_claims(self, mask: BoolArray) -> Iterator[tuple[int, int, ClaimGeneration, ClaimQuotas | None]]:
        return itertools.compress(self._claims, mask[self._indexes].tolist() if self._claims else ())


def _convert_claim(state: CoordinatorState, claim: ClaimGeneration) -> ClaimQuotas:
    """See `store_api.add_generation`."""
    if state.cluster_version >= 6:
        return claim
    return ClaimQuotas(claim.store_id, claim.token_hash, claim.holder, claim.cursor)
