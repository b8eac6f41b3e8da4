"""HTTP/1.0 and HTTP/1.1 on one client connection. It knows no route. See journal/http-server.md."""
