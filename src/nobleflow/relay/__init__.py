"""Messages between router processes: batching, and finding the process that answers for a stream."""
