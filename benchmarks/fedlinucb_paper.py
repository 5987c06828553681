"""FedLinUCB in its general form, on the synthetic experiment of He, Wang, Min and Gu (NeurIPS 2022).

The authors' 20 stored runs average a regret of 92.2 (standard deviation 9.8) with 400 messages. The test suite checks
that the simulator's `fedlinucb` equals this implementation when the actions are unit vectors.
"""

import numpy as np

CLIENT_COUNT = 15
DIMENSION = 15
ACTION_COUNT = 25
STEP_COUNT = 30_000
NOISE_SD = 0.3
RUN_COUNT = 20


class FedLinUcb:
    """A statistic is the design matrix with the reward vector as its last column."""

    def __init__(self, client_count: int, dimension: int, alpha: float, beta: float) -> None:
        self._log_threshold, self._beta = np.log1p(alpha), beta
        self._server = np.eye(dimension, dimension + 1)
        self._views = np.tile(self._server, (client_count, 1, 1))
        self._inverses = self._views[:, :, :-1].copy()
        self._unshared = np.zeros_like(self._views)
        self.upload_count = 0

    def select_action(self, client: int, actions: np.ndarray) -> int:
        projected = actions @ self._inverses[client]
        widths = np.sqrt((projected * actions).sum(axis=1))
        return int(np.argmax(projected @ self._views[client, :, -1] + self._beta * widths))

    def record_reward(self, client: int, action: np.ndarray, reward: float) -> None:
        unshared = self._unshared[client]
        unshared += np.outer(action, np.append(action, reward))
        growth = np.eye(len(action)) + self._inverses[client] @ unshared[:, :-1]
        if np.linalg.slogdet(growth).logabsdet > self._log_threshold:
            self._server += unshared
            unshared[:] = 0
            self._views[client] = self._server
            self._inverses[client] = np.linalg.inv(self._server[:, :-1])
            self.upload_count += 1


def run_experiment(seed: int) -> tuple[float, int]:
    """Return the regret and the number of messages, uploads and downloads together."""
    rng = np.random.default_rng(seed)
    learner = FedLinUcb(CLIENT_COUNT, DIMENSION, alpha=1.0, beta=0.5)
    scale, regret = DIMENSION**-0.5, 0.0
    for client in rng.integers(CLIENT_COUNT, size=STEP_COUNT):
        actions = rng.uniform(-scale, scale, (ACTION_COUNT, DIMENSION))
        means = actions.sum(axis=1) * scale
        choice = learner.select_action(client, actions)
        learner.record_reward(client, actions[choice], rng.normal(means[choice], NOISE_SD))
        regret += means.max() - means[choice]
    return regret, 2 * learner.upload_count


if __name__ == "__main__":
    regrets, message_counts = np.transpose([run_experiment(seed) for seed in range(RUN_COUNT)])
    print(f"regret {regrets.mean():.1f} (sd {regrets.std(ddof=1):.1f}), messages {message_counts.mean():.0f}")
