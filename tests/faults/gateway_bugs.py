"""Planted bugs in what gateways and held downloads rely on. See `planted_bugs`."""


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

    convert_catalogue, encode_offer_state = SectionCache.convert_catalogue, SectionCache._encode_offer_state
    catalogues = {}

    def record_catalogue(self, catalogue, known):
        catalogues.setdefault(catalogue.tag, catalogue)
        return convert_catalogue(self, catalogue, known)

    def encode_previous_state(self, catalogue, **options):
        return encode_offer_state(self, list(catalogues.values())[-2:][0], **options)

    SectionCache.convert_catalogue, SectionCache._encode_offer_state = record_catalogue, encode_previous_state
