"""Comparisons with NVIDIA Dynamo, sglang-router and nginx. See docs/comparison.md."""
