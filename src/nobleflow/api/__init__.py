"""The HTTP and WebSocket endpoints of a router."""
