"""Comparisons with NVIDIA Dynamo, sglang-router and nginx. See docs/performance.md."""
