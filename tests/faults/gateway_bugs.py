"""Planted bugs in what gateways and held downloads rely on. See `planted_bugs`."""

import msgspec


def ignore_revocations() -> None:
    """A link that was accepted once keeps its grants."""
    from fedbandit.coordinator.serving.gateway_links import GatewayLinkTable

    answer_check, known = GatewayLinkTable.answer_check, {}

    def answer_from_known_gateways(self, check, gateways):
        known.update(gateways or {})
        return answer_check(self, check, None if gateways is None else known)

    GatewayLinkTable.answer_check = answer_from_known_gateways


def send_previous_offer_state() -> None:
    """The offer state lags one catalogue behind, so a recall waits for the whole patch."""
    from fedbandit.coordinator.serving.sections import SectionCache

    retain_catalogue, select_offer_state = SectionCache.retain_catalogue, SectionCache._select_offer_state
    catalogues = {}

    def record_catalogue(self, catalogue):
        catalogues.setdefault(catalogue.tag, catalogue)
        retain_catalogue(self, catalogue)

    def select_previous_state(self, known, catalogue, *arguments):
        known = msgspec.structs.replace(known, catalogue_tag=b"")
        return select_offer_state(self, known, list(catalogues.values())[-2:][0], *arguments)

    SectionCache.retain_catalogue, SectionCache._select_offer_state = record_catalogue, select_previous_state
