"""Changes budgets at the coordinator, and the chain's default."""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from fedbandit.admin.deployment_directory import DeploymentDirectory, lock_directory
from fedbandit.admin.enrolment import AdminConfig, convert_to_budget
from fedbandit.admin.session import AdminSession
from fedbandit.admin.store_budgets import BudgetFields
from fedbandit.coordinator.admin.schema import ChainStatus
from fedbandit.coordinator.operator_changes.changes import SetBudgets, SetDefaultBudget
from fedbandit.coordinator.state.accounts import Budget
from fedbandit.privacy.budget import convert_to_nanoepsilon, convert_to_renewal_ms
from fedbandit.protocol.codec import load_toml
from fedbandit.protocol.errors import InputError
from fedbandit.protocol.store_config import PrivacyConfig


class BudgetUpdate:
    """An argument that is None keeps its value. A `renew_every_days` of 0 ends renewal."""

    def __init__(self, epsilon: float | None, renew_every_days: float | None, max_increment_count: int | None) -> None:
        fields: dict[str, float | None] = {} if epsilon is None else {"epsilon": epsilon}
        if renew_every_days is not None:
            fields["renew_every_days"] = renew_every_days or None
        try:
            msgspec.convert({"epsilon": 1.0} | fields, PrivacyConfig)
        except msgspec.ValidationError as error:
            raise InputError(f"invalid budget: {error}") from error
        self.file_fields: BudgetFields = tuple(fields.items())
        self._change = SetBudgets(
            (),
            None if epsilon is None else convert_to_nanoepsilon(epsilon),
            0 if renew_every_days == 0 else convert_to_renewal_ms(renew_every_days),
            max_increment_count,
        )

    def apply_to_stores(self, session: AdminSession, store_ids: Sequence[str]) -> None:
        session.apply_change(replace(self._change, store_ids=tuple(store_ids)))

    def apply_to_default(self, session: AdminSession) -> None:
        """Call it before listing the stores. An import that was planned earlier then conflicts, or is in the list."""
        change = self._change

        def plan_change(status: ChainStatus) -> SetDefaultBudget:
            old = status.default_budget or convert_to_budget(session.client.config.privacy)
            renewal_ms = old.renewal_ms if change.renewal_ms is None else change.renewal_ms or None
            period_limit = change.period_limit or old.period_limit
            return SetDefaultBudget(
                Budget(period_limit, renewal_ms, change.max_increment_count or old.max_increment_count)
            )

        session.run_transaction(plan_change)
        if self.file_fields:
            with lock_directory(session.config_path.parent):
                privacy = replace(load_toml(session.config_path, AdminConfig).privacy, **dict(self.file_fields))
                DeploymentDirectory(session.config_path).update_admin_config(privacy=privacy)
