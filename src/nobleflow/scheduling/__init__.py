"""Worker pools, failure detection, placement and admission."""
