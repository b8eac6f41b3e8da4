"""Who gets which slot: the pools that grant slots, and the acquisition that asks them."""
