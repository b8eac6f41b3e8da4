"""Searches for a better policy with an evolution strategy."""

import numpy as np

POPULATION_SIZE = 24
LOG_DEVIATION = 0.15


def compute_loss(storm, calm):
    """In seconds of mean duration. The calm fleet counts too, or a slower one would win by its smaller dip."""
    loss = storm["mean_duration"] + 0.8 * calm["mean_duration"] + 35 * storm["storm_p99"] + 3 * calm["storm_p99"]
    return loss + 0.03 * max(0, storm["dip_percent"] - 12) + 2 * max(0, storm["first_token_p99"] - 2.3)


def tune_parameters(initial_values, measure_losses, generation_count):
    """Yield the values after each generation. `measure_losses` gets all its candidates, and must use new seeds."""
    random, mean = np.random.default_rng(1), np.log(list(initial_values.values()))
    weights = np.log((POPULATION_SIZE + 1) / 2 / np.arange(1, POPULATION_SIZE // 2 + 1))

    def name_values(point):
        return {name: float(f"{value:.3g}") for name, value in zip(initial_values, np.exp(point), strict=True)}

    for _ in range(generation_count):
        offsets = random.normal(0, LOG_DEVIATION, (POPULATION_SIZE // 2, len(mean)))
        points = mean + np.vstack([offsets, -offsets])
        ranks = np.argsort(measure_losses([name_values(point) for point in points]))
        mean = np.average(points[ranks[: len(weights)]], axis=0, weights=weights)
        yield name_values(mean)
