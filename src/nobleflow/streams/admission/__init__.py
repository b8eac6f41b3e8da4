"""Accepts or refuses requests for new streams."""
