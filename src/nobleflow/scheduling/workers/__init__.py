"""The workers that are connected to this process: their frames, jobs, measurements and failures."""
