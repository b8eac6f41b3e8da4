"""What is known against workers and requests, and the penalties and verdicts that follow from it."""
