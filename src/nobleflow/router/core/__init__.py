"""The parts of a router process that do no I/O. The runtime and the simulator both drive them."""
