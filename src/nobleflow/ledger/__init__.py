"""Wallets, reservations and settlements."""
