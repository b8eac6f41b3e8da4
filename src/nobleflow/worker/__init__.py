"""The volunteer's agent and its generator back ends."""
