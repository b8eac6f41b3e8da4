"""Nobleflow: a streaming router that continues an answer at the next token and bills once."""
