"""Support for tests that run the mayfly executable."""
