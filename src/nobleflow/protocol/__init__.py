"""Wire messages, identifiers and credentials. Imports no other package of the project."""
