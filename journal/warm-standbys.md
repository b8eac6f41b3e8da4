# Warm standbys: work before the failure

Measurements follow.
