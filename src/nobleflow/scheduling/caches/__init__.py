"""What routers know of their workers' context caches. All of it may be lost, which costs only misses."""
