# A store of 0.3.0 printed nothing in a holdout that keeps the existing system

Such a holdout's catalogue pauses every offer and sets `uses_existing_system`. A real store of 0.3.0 gets the converted
catalogue without that field, so its decisions had no offer and no flag, and its terminals would ask neither system.
`stores list --outdated` did not name it. The holdout's value per checkout is then too low, and the measured gain too high.

`holdout start --existing-system` now refuses a file with a store that reports a release before 0.4. Leaving such stores
out of the holdout alone would break the randomization. It cannot see a store that has never connected, a terminal's code
that ignores the flag, or a `set_holdout` change sent directly to the API.
