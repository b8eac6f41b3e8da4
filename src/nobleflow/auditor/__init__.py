"""The auditor, which scores a sample of the answers against the model. See docs/audits.md."""
