"""The HTTP API with which an operator's own services manage wallets, keys and volunteers."""
