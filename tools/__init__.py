"""Development tools. Run them from the repository's root with `python3 -m tools.NAME`."""
