"""A check of Nobleflow's documented promises that uses only its public commands and protocols."""
