"""Multi-process loops that race inside one page or one kernel request. See docs/testing.md."""
