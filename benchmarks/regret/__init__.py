"""The regret tables of docs/regret.md."""
