"""The rules and reports of credits, beside the reservations and settlements of rules.py."""
